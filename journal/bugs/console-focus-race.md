# Two claims on the console's first focus

## How it showed
`pages.test.js` failed once in a full build on a busy machine. Chromium had logged "Autofocus processing was blocked because a document already has a focused element",
and a page that logs anything fails its test.

## Cause
The button "Keep it", in the closed dialog that asks before a drop, had `autofocus`. A browser handles that attribute when it first draws the page.
A page that opens on a query focuses the query's name. When drawing was slow, the script came first, and the browser complained.

## Fix
The attribute is gone. An opened dialog focuses its first button anyway, and that is "Keep it". The rule that a page logs nothing is unchanged.

## Test
In `pages.test.js`, the editor's test now checks that nothing has `autofocus`, and that the dialog opens on "Keep it". That is the cause, since the race itself needs a slow first frame.

## Cost
None.
