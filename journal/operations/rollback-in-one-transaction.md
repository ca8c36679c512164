# A rollback is one transaction, or is refused

**Problem.** Above one request, a rollback was loaded in parts. Clients [saw and sold a duplicate](../bugs/backup/partial-rollback-duplicates-item.md), also after a failure.

| Option | Verdict |
|---|---|
| Refuse what exceeds one transaction | Chosen. The property then follows from that of transactions, with no new state in the nodes |
| Write only the fields that differ | Added, so that the size of the change decides, and not that of the records |
| A durable lock on the selection until the command or its repeat ends | Not built. Every read would have to test it, and a lost command would stop those players until an operator acts |
| Stage the records under hidden keys, and switch | Not built. The switch is again a transaction over all records, unless every read gets an indirection |
| Load through the standby's fence | Not built. It stops all players for one account, a fenced shard expires nothing, and CB14 relies on its accepting no write |
| Name `delete-prefix` and `import` as the procedure | Rejected. It cannot select one key without the longer ones |

The procedure is `--clients-are-stopped`, an operator's statement like `--primary-is-down`. It keeps the [earlier rounds](../bugs/backup/large-rollback-duplicates-moved-item.md), so a false statement still ends with the backup's records or an error, but its clients can see a part.

## What remains

No code was written for these. The reasons are from reading.

- **One side of a trade.** The store does not know which fields are conserved. The history could name the transactions that also wrote other keys, but it is usually shorter than a backup's age.
  It would also name every purchase that counts in a shared record, and the recipe's purpose is to return items that a thief has moved away. So a refusal would be either incomplete or nearly universal.
- **`restore --overwrite` keeps later records**, as documented, with the same effect. An empty cluster gives exactly the backup.
- **A full restore does not keep clients out.** A fix looks possible: a role that admits only the loader, still expires records, and ends when all parts have finished.
  That is a new protocol rule, and an interrupted `--overwrite` would then stop a serving cluster.
