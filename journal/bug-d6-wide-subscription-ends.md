# D6: a subscription to nearly all queries ends as soon as it begins

**How it showed.** The promise check subscribed to 199,000 queries, on nodes that shared four to eight cores. The subscription ended with "no tick for 2 s", which is retryable. No result was lost or wrong.

**Cause.** It has not been traced. The guess is that opening so many cursors holds the node's loop for over 2 s, so that the node takes itself to be cut off.

**Still open.** `WideSubscriptionTest` shows it on a node with one core. No fix has been tried.
