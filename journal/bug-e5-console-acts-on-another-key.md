# E5: the console cleared, or dropped, what the user had not chosen

It was on the first list of known bugs.

## How it showed

A double click on Clear cleared two keys. A raise between pressing and releasing, or while a button had the focus, cleared the new key. The question whether to drop
a query stayed open across Back, and then dropped the other query.

## Cause

Rows were patched by position, so one button element stood for another key after each redraw. The dialog read the panel's present query when it was confirmed.

## Fix

- An element with a `data-key` only ever stands for that key. Rows and buttons have one, so the focus, and a press that is under way, stay with their key.
- While the pointer moves over a list, its rows keep their places. One that clears stays as "no longer raised", and new ones go last.
- A button that came under a resting pointer does nothing but say so, and the second click of a double click is ignored.
- The dialog closes when another query is opened, or when the definition changes.

## Tried and left

Holding the list for as long as the pointer is over it would freeze a wall display with a parked mouse, so the hold ends 2 s after the last movement.
At first any movement counted as aiming, and an independent review defeated that with one pixel. It now takes over 6.
Refusing every click on a row that had just moved would refuse most clicks in a storm.

## Tests

`console/src/test/actions.test.js`, "a button acts on what the user saw", in Chromium.

## Cost

While the user is aiming, a new raise is listed last, and not first.
