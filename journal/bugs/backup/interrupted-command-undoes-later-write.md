# A request of an interrupted `import` or `restore` undid a later write

A [known limit](late-restore-request.md), shown by a model-labelled tester: `interrupted_command_overwrites_later_write.py`.

**How it showed.** After Ctrl-C, a request that the network had delayed by 8 s replaced an application's strong write.

**Cause.** The commands fenced (R10) only at their start.

**Fix.** They also fence all shards after SIGINT, SIGTERM or SIGHUP, and after an indeterminate result. A running client repeats what a fence refuses, and the command's threads can wait anywhere, such as on a pipe.
So the signal handler replaces the process image, which ends them all, and the new image only fences and raises the signal again.

**Cost.** An interrupted command ends after a fence, or with a warning after 10 s. Ctrl-C does not end that wait, but SIGQUIT does.

**Second case.** A model-labelled tester showed that the command died before its fence: of SIGPIPE when Ctrl-C had also ended `tee`, or of the second SIGTERM that `timeout` sends.
The new image now keeps these signals blocked, and SIGPIPE starts a fence too. Its test is `interrupted_import_in_pipeline_undoes_later_write.py`.

**Still open:** `interrupted_import_waits_for_full_pipe.py`, by a model-labelled tester. The new image prints before it fences, so with a full pipe as its standard error it waits without a timeout, and ignores those signals.

**Later.** Conditions on versions cover [a command that is killed](killed-command-undoes-later-write.md).

**Test.** `test_write_of_interrupted_command_does_not_undo_a_later_write` in `tests/operations/test_abandoned_requests.py`.
