# Redis types on records

## Problem

Redis keys have a type, and commands have replies that depend on it. A record is only a map of
fields, and a request's footprint decides what it conflicts with.

## Options

| Option | Verdict |
|---|---|
| A type field in every record | Rejected: native clients would have to maintain it, and would see it |
| A key prefix per type | Rejected: `DEL` and `TYPE` would touch several records, and `WRONGTYPE` would need them all |
| Strings and lists in the field with the empty name | Chosen: a hash is any record without that field, so `HSET` adds one cell to its footprint |
| Read, then write from the gateway | Rejected: two round trips and retries. Conditions with `skip_count` do the same in one request |

`HDEL` is the one field command that reads the whole record. Without that, a deadline would outlive
the last field and delete the next record with the key.

The first operation set could only imitate some commands by losing data silently: `RPUSH` would have
dropped the oldest element at the maximum capacity, and a causal `SET` would have kept a stale
deadline. `RequireSizeAtMost`, the two expiry conditions and `TrimList` were added for these.

A runtime error inside `MULTI` aborts the block, where Redis applies the other commands. Half a trade
is worse than the difference.

## Check

The differential test compares replies, error texts included, with Redis 7.0.15. One run of 10,000
rounds of 1 to 8 commands for each of RESP2 strong, RESP3 strong and RESP3 causal found no
difference. It generates only supported forms, so it does not cover the differences that
docs/gateway.md lists.
