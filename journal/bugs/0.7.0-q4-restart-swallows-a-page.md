# Q4: a restart of Alertmanager swallows a notice, and an outage of both sides a short raise (open, XQ4)

**Found by** a model testing the sinks.

**Causes, as read.** A notice is posted once, and only raises are held and sent again. And `AlertTerms` renews only the holds that were open at the first failure or at Alertmanager's start. After a long outage of both sides, those come too late.

**Design.** Keep recent notices in the sink's notes, and refresh them as raises are. After a restart, renew every hold that was open at the last post that Alertmanager took. Nothing has been tried.

**Tests.** Two marked cases of `UnpagedTest`.
