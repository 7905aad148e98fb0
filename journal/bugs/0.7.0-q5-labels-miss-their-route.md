# Q5: labels missed their route

**Found by** a model using the product for a week's work, and one testing the sinks.

**Quotes.** `labels = 'severity="page"'`, as Prometheus writes it, was sent with its quotes, so no route for `page` matched. `a=1;b=2` was one label. Both are now refused, with the form that works.
Dropping the quotes would have changed the labels of running alarms, and so resolved and paged their alerts again. The test is `SinkSqlTest.soAreBadLabels`.

**Notices, which is open.** A sink of many sends its notices with none of its alarms' labels, since `PatternNotices.post` uses the terms of the whole sink.
The design is one notice for each cause and each set of labels. With 40,000 alarms that each have labels of their own, one stall would then be 40,000 alerts, and each alarm's labels are in a plan that is costly to decode. So the notices need cutting into posts, and the labels a cache.
