# Replies of many nodes exceed the gateway's memory

Found by a model-labelled review. `tests/reproductions/replies_of_many_nodes_exceed_gateway_memory.py` shows it.

**How it showed.** A gateway of 512 MiB that received a reply of 28 MiB from each of 24 nodes had a peak of 670 MiB.

**Cause.** Only inbound connections reserved memory for an incomplete frame.

**Fix.** The gateway's connections to nodes use the same `InputScheduler`, with a budget of their own: 1/8 of the memory for frames above 128 KiB. The peak is now about 250 MiB.

**Cost.** While that budget is full, a connection's next large frame waits, and so do the replies behind it. A node that stalls within such a frame for 1 s while others wait has its connection closed.

**Test.** `InboundMemoryTest.OutboundConnectionsReadLargeFramesWithinTheLimit`.
