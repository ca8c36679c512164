# A late fragment of a crashed process blocked the large frames of the next

**Found by** a model-labelled tester who read the code, before any release had it. It was shown only in the simulator.

**Symptom.** A node dropped every fragmented frame of a restarted peer with a higher id, until that peer opened another connection.

**Cause.** The Hello of the new process resets the link's `FrameAssembler`. The shared connection could then still deliver a fragment of the old process, for example to a node that was
paused meanwhile. A process crash keeps the boot id, so the fragment was accepted, and its frame id made all those of the new process look outdated.

**Fix.** The end of the outbound connection resets the assembler too. The new process sends no fragment before that, since its link is not up without a new connection from this node.
An id per process in the Hello and the heartbeats would also do, but changes two messages.

**Test.** `LinkConnectionScenario.LateFragmentOfCrashedProcessBlocksNoFragmentOfTheNext`.
