#pragma once

#include <functional>
#include <string>
#include <vector>

#include "raft/election.h"
#include "shard/executor.h"

namespace tandemkv {

// F2: executes the witness records that a client may have completed in the previous view.
class Replay {
 public:
  Replay(const ShardEnvironment& environment, const Log& log, Executor& executor,
         const std::vector<Vote>& votes);

  // E3: the highest epoch of a request that may be replayed.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // Loads the records, appends the entries, and calls callback, possibly at once.
  void replay_requests(std::function<void()> callback);

 private:
  // Fills operations_ and records_.
  ClientRequest open_request(const std::string& encoded_request);
  void execute_request(const std::string& encoded_request);

  const ShardEnvironment& environment_;
  const Log& log_;
  Executor& executor_;
  std::vector<std::string> requests_;
  Epoch epoch_ = Epoch::None;
  RecordPins pins_;
  // Of the request that was opened last.
  std::vector<Operation> operations_;
  std::vector<Record*> records_;
};

}  // namespace tandemkv
