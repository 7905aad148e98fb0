# Q6: one refused alert stops all later pages of its alarm (open, XQ6)

**Found by** a model following a review's leads.

**How it shows.** A key of 1.5 MB is behind a proxy that takes 1 MiB. The alarm's next key had not paged after 50 s, and other alarms of the sink were up to 11 s late.

**Cause.** A post is retried whole for ever, and `Courier.Lane.onGivenUp` fails the whole sink.

**Design.** Halve a refused post, and send a `MillraceNotice` for the one alert that is left. Nothing has been tried.

**Test.** A marked case of `UnpagedTest`.
