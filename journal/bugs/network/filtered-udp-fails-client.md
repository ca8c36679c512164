# A path that passes only the start of a UDP flow fails a client for good

**Open**; no fix has been tried. **Found by** a model-labelled tester, with `filtered_udp_flows_fail_client_permanently`, which is an expected failure.

**How it shows.** A firewall passes the first packets of each UDP flow. No request succeeds in 40 s, although TCP works.

**Cause.** Only an unanswered Open leads to TCP. After `NodeLinks::check_silence` has closed a stream, the next connection opens another.

**Direction.** Use TCP for the next connection to a node whose stream ended by silence.
