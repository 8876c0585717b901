# What the page is made of

## Problem

One page must show a running plant and a saved record, need no network, and stay quick with 2,580 flows. A dead relay
must be one alarm.

## Choices

- **One model for both.** A record's rows and a live observer both fill a board of 36-byte slots, one for each flow and
  step. The browser gets the same three documents either way, so a time slider works live too. Writing a ready-made
  page into each record was rejected: every run would pay for it, and live would need a second path. Reading the CSV
  files costs 1.3 s for Marrowind's `quiet`.
- **A whole moment in each answer,** 364 kB in 18 to 34 ms for Marrowind, with the map on a canvas and only the visible
  rows in the table. A move of the slider takes 80 ms in the median, so sending differences was not tried.
- **No JavaScript library.** Two charts and a map need little beyond the canvas, and the program then carries no
  third-party script. The code is typed with JSDoc, and checked by `tsc` and ESLint.
- **Alarms are grouped in C++,** where they can be tested against a simulated dead relay. The controller's blame alone
  is not enough: a child of the relay may be marked for misses first and for its budget later, each time blaming
  itself. So the page also looks at the routes as they were 3 s before each mark.

## What went wrong

- The first version took the `via` of a valve's status for its parent. For commands that is the gateway's first hop,
  often the valve itself. The status now has `parent` beside it.
- The observer first took the board's lock for every reading, so answering a browser could add to the delays being
  shown. Readings now wait in a list while the lock is taken.

## Left out

A live page has no delays for commands, which only their own controller sees.

## Details that the manual leaves out

- The server answers only GET and HEAD, and the page loads nothing from elsewhere. The page says so if `view` stops answering.
- The map also shows planned routes, and takes the arrow keys, Enter, `+`, `-` and `0`. There are at most ten alarms, and one dead relay is one alarm.
- The page's address keeps the chosen flow and moment, so it can be shared.
- A long record is shown in steps that each hold the worst of their seconds, and **Zoom in** shows 5 minutes in full.
