# A producer's requests were all refused once, for good

**Seen** on [real hosts](../the-way-in-on-real-hosts.md): some producers had every request refused as `out_of_order` and sent again, for tens of seconds. Nothing was lost or reordered, but their delay doubled.

**Cause.** A request follows its predecessor's open attempt. After one refusal that attempt is doomed, and the client learnt so only from its reply, 60 ms later. A producer that sends every 20 ms had put three more behind it by then.

**Fix.** When a request is sent again after that refusal, its followers are too. Having the node refuse them sooner would not help where the leader is the first to know. The test is in `ProducerOrderTest`.
