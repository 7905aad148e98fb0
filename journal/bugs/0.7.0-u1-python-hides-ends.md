# U1: the Python client hid a query's end, its next life, and keys that are held back

**Found by** models testing the clients, and using the product for a week's work.

**How it showed.** After `apply --afresh`, the manual's controller shed a healthy feeder for good. A snapshot with `held_back` came as an empty one with no mark.

**Cause.** `Subscription` only moved its cursor at `ends_at`, and passed on neither `lives` nor `held_back`. A window with both marks had one notice.

**Fix.** Each end and each later life is a notice. A name that is followed with `start="raised"` also gets an empty snapshot when its alarm is dropped, or when a new one follows a stop. Every change of the new alarm then follows.
If the life changes with no end, as after a restore, the client asks for a real snapshot. Asking for one at every new life would have been simpler, but would skip the episodes that ended before it came.

**Tests.** `test_ends.py`. `test_fields.py` takes each field of a line from `openapi.yaml`, and fails unless leaving it out changes what the program sees.
