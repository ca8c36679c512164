# Limits on the counters in a request

## Problem

A shard adopts a request's epoch (E2), and later its client id as the floor (R7). Both had fixed limits.
A request exactly at the limit was accepted, the next election or expiry passed the limit, and from then
on the requests of correct clients were refused. The ids inside a prepare had no limit, so the decider
refused the cancel of T4 and the lock stayed for ever.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit | Any fixed limit has the same edge |
| At most a step beyond the shard's own value | Repeated steps put one shard far ahead, and other shards then refuse the clients that it has served |
| A limit that rises with the wall time | Chosen. The limit outruns elections and expiries, and nodes disagree only for as long as their clocks differ |

Nodes can now disagree on one request, and `invalid_argument` promises that no attempt takes effect.
So a value within 139 years of the limit gets `overloaded`, which is no final verdict. Correct clients
stay below the limits even at a node whose clock shows 1970.

## Reasons for the rules

- **R8** One request with a counter near its maximum would leave no higher value for other clients.
