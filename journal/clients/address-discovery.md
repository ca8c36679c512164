# Clients that have only addresses

Every client read the nodes' file, because its Hello had to name the cluster, the shard count and the node id. So each game server
needed a copy that listed all founders, removed ones included, and a new copy before the last node in it left.

| Option | Outcome |
|---|---|
| The client core starts without a shard count, and queues requests until it has one | Not built. Routing, request plans and `get_shard` all need the count, so each would gain a second state, also in the simulator |
| A small client file with `addresses = [...]` | Not built. It is still a file to distribute, and needs the same exchange |
| New functions and options that take addresses | Not built. Three languages and every command would have two ways to open a cluster |
| The argument for the file may be addresses, and one blocking exchange precedes the client | Chosen. The result is the structure that the file gives, so the core is unchanged |

The cost is that opening blocks for one round trip, and fails while no listed node runs.

The answer does not fix the client's cluster id. The client still takes that from the first leader (rule N4), so a stale node can
supply only addresses and a first guess of the placement. A node that would refuse a new client also refuses to describe its cluster.

The file's `name` protected against an address that had been reassigned to another cluster. Taking the first answer would lose
that, and waiting for all would let one silent address delay every start by the timeout. The poll therefore ends when most addresses agree,
or 200 ms after the first answer, and a tie is an error. With a single address only TLS protects.

The gateway and the benchmark turned out to read the file as strictly as a node, so a setting of a later release stopped them.
They now ignore the keys that they do not use.
