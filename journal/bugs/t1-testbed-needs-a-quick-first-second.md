# T1: `TestbedTest` needed a cold node to be quick

**Found by** a full run of the tests at a load of 90 on 32 cores.

**How it showed.** The report had no alerts in its calm, which lasts 1 s.

**Cause.** An alert belongs to the phase in which its record was accepted. The test's node has no warm-up, and by our reading it accepted nothing in its first second. So the test asserted something about real time. Slow starts are D2, which is open.

**Fix.** The test asks for alerts in the calm unless an acknowledgment took half of it. It then asks for them in the storm. Its load is unchanged.

**Its marks.** For a while any slow result excused marks, since a run had had marks with no slow acknowledgment. But the test had read only the storm's acknowledgments, and a cold node stalls in the calm. It now reads both, and slow results excuse nothing.

**Cost.** On a busy machine this test does not check the calm's figures.
