# Notices in the console

A `short` line is outside window order, so the console keeps it apart from results, in `notices.js`. Before that, a query's page ignored such a line, and the page of alarms took it for a `lost` line and threw.

- Notices are added up for each name and cause. A late producer gives one a second, and a list of them would push the raised keys off the screen.
- The page of alarms reads what is raised afresh every few seconds while keys are new. Its notices and their places outlive each reading, so no late row is missed or counted twice. A reading sends no `life`, since it is of whichever alarm has the name now.
- A query's page first asks from now, and then goes back. It drops `notices_after` at that moment, so that notices begin where its results do.
- An alarm's notices go after 15 minutes without another. A button to dismiss them was dropped: on a list that moves, it could dismiss one that nobody had read.

`notices.test.js` cuts the connection between two batches of late rows, and expects their exact sum.
