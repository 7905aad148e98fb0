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

## Rows that move before the press

**How it showed.** An operator aimed at one row while four above it cleared, and Clear hit another key. A finger does not hover, so no rule about the pointer can know what it meant. Nor can one for a mouse that comes from outside the list.

**Fix.** Every button on a raised key now asks, naming the key, its alarm and when it was raised. The order is made from what the question shows. The question is withdrawn if that raise ends, and the second half of a double click cannot answer it.

The rules above stay, since they spare most wrong questions, and people answer by habit. Asking only for Clear was dropped: a wrong acknowledgement or shelf also hides an alarm.

**Test.** `confirmations.test.js`, by mouse and by touch.

**Cost.** One more click for each action.
