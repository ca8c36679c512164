# Finding, starting and stopping node processes

These choices were reasoned, and tested for correctness; none was timed.

- **Which process is the node?** A pid file goes stale, and after a reboot it names a stranger.
  Comparing `/proc/PID/cmdline` breaks when a path is spelled differently. The node holds a POSIX record
  lock on its data directory, `F_GETLK` names the holder, and the signal goes through a pidfd. The
  `pid` file is written only for people and scripts.
- **`kill -9` straight before `cluster start`.** The dying process can still hold the lock, so a check
  at the start alone would skip that node. The wait for each node's port also restarts it. That wait first
  took an established connection as proof, but the dying process keeps its listener too, and CI caught the command reporting
  a dead node as running. The probe now ends its output and waits for the node's orderly close. A paused node therefore makes the command wait.
- **Two local clusters on the same ports.** With the default name, the second one's nodes would talk to
  the first one's. A local cluster gets a random name.
- **The V4 marker's name.** With the data directory's path alone as the key, a valid cluster moved to a
  path that another had used would find every disk "known to be old", and never serve. The key also
  holds the node id and the cluster name.
- **When to listen.** Before recovery, clients would wait in the backlog instead of trying another
  replica. After recovery alone, a refused address would be found only once the data directory had been
  created. The server binds once as a check, closes, recovers, and then listens.
- **The installed C++ client** is one shared library that exports only the public classes. Installing
  the static libraries would force users to have the same Abseil, fmt and OpenSSL headers.
