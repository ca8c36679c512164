# Other clients made a client's writes fail, some with an unknown outcome

**Found by** a model-labelled tester of release 0.2.0.

**Symptom.** While the client tables were a quarter full and 100 short-lived clients closed per second, most writes of a client that was 100 ms away failed. With full tables, a failover left the
write of a client that had been idle for a minute `indeterminate` for good.

**Cause.** The newest closed clients expired at once, which raised the floor (R7) to 20 ms before the present, above every new id that was on its way. And a shard shortened its period
to 2.3 s, while clients kept an idle id for 150 s.

**Fix.** A shard keeps every client for at least 10 s, and expires closed ones oldest first, a sixteenth per tick. It advertises those 10 s, so clients of any release replace an id after 2.5 s without a write.
They close the id that they replace.

| Rejected | Reason |
|---|---|
| Ids far above the floor | Their expiry would move the floor into the future |
| `Expired` names the position of the expiry | A client cannot date its attempt in the log of a silent leader |

**Cost.** A client that writes to a shard less often than every 2.5 s sends one more message per write, and leaves an entry in the table. The tables therefore reach a quarter of their memory sooner.
From then on, a write whose client is cut off for longer than closed clients are kept, at least 10 s, can stay unknown. Full tables refuse new clients for 10 to 20 s instead of 2 to 5 s.

**Tests.** `AdmissionScenario.ClosingClientsExpireNoIdThatIsOnItsWay` (mutation `R7_expire_closed_clients_at_once`) and `ResolvesWriteOfClientThatWasExpiredEarly` (`R7_advertise_full_expiry`).
