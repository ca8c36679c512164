# Three faults of the bindings' exit, callbacks and subscriptions

**Open**; no fix has been tried. **Found by** a model-labelled tester. The scripts are expected failures. Release 0.4.0 lacks the last two faults.

| Script | How it shows | Cause | Direction |
|---|---|---|---|
| `exit_hides_failure_with_unread_reply` | The last 100 saves fail at once, since their shard is down, and the exit prints nothing | `BatchOutput::add_reply` counts only the failures after the detach | Also count those in batches that the binding has not taken |
| `async_void_task_blocks_csharp_callbacks` | After a C# callback has started an `async void` loop, no callback runs again | `CallbackContext` takes that method for a part of the callback | Finish a report after a timeout |
| `taken_notifications_cause_gaps` | With values of 100 kB, 330 of 1,000 subscriptions get a gap, although the program has taken every notification | Taken bytes count until the subscription's next wait | Release them when the binding takes the batch |
