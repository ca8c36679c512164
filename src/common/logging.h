#pragma once

namespace tandemkv {

// Moves the writes of spdlog's default logger to a thread, so that a stalled reader of standard
// output never blocks an event loop. If the reader falls 4,096 lines behind, the oldest are lost.
// Call at most once, before other threads log.
void start_background_logging();

// Waits for at most 1 s until every logged line is written. It also runs at a normal exit.
void flush_log();

}  // namespace tandemkv
