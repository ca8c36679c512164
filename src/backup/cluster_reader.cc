#include "backup/cluster_reader.h"

#include <absl/strings/escaping.h>

#include "backup/lock_resolution.h"
#include "backup/record_exporter.h"
#include "common/check.h"
#include "common/hash_tally.h"
#include "store/pair_hash.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using Holder = ClusterSnapshot::Holder;

// What one replica has answered for a chunk.
struct Answer {
  Holder holder;
  std::uint64_t hash = 0;
  std::string body;  // Empty if only the hash was requested.
};

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

Result<Answer> parse_answer(Holder holder, bool is_hash_only, Result<std::string>& body) {
  if (!body.is_ok()) {
    return body.get_status();
  }
  CellsReply reply;
  if (!decode_fields(*body, reply) ||
      (!is_hash_only && reply.hash != hash_chunk(reply.pairs, reply.cursor))) {
    return make_error(ErrorCode::IoError,
                      "the data received from node {} differs from what its replicas have hashed",
                      holder.node);
  }
  return Answer{holder, reply.hash, is_hash_only ? "" : std::move(*body)};
}

// Returns nothing while the answers of the remaining holders could change the result.
std::optional<std::uint64_t> find_agreed_hash(const std::map<NodeId, Answer>& answers,
                                              std::size_t required_count, bool has_more_holders) {
  HashTally tally;
  bool is_intact = true;
  for (const auto& [node, answer] : answers) {
    tally.add_hash(answer.hash, answer.holder.is_intact);
    is_intact &= answer.holder.is_intact;
  }
  return has_more_holders && (!is_intact || tally.has_difference())
             ? std::nullopt
             : tally.find_agreed_hash(required_count);
}

// Repeats each call of read_cells until its node has completed the chunk, or has failed.
std::vector<Result<std::string>> execute_reads(AdminClient& client, ClusterSnapshot& snapshot,
                                               ShardId shard, const std::vector<AdminCall>& calls) {
  std::vector<Result<std::string>> bodies = client.execute_calls(calls, snapshot_read_timeout);
  for (bool is_first_repeat = true;; is_first_repeat = false) {
    std::vector<std::size_t> indexes;
    std::vector<AdminCall> repeats;
    for (std::size_t index = 0; index < calls.size(); ++index) {
      // After a long wait for its output, a job may have presented a certificate that is replaced.
      if (const Status& status = bodies[index].get_status();
          status.message.ends_with(incomplete_chunk_message) ||
          (is_first_repeat && status.code == ErrorCode::Unauthorized)) {
        indexes.push_back(index);
        repeats.push_back(calls[index]);
      }
    }
    if (repeats.empty()) {
      return bodies;
    }
    snapshot.list_holders(shard, 0);  // The other nodes must keep their snapshots.
    std::vector<Result<std::string>> results = client.execute_calls(repeats, snapshot_read_timeout);
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      bodies[indexes[index]] = std::move(results[index]);
    }
  }
}

}  // namespace

Status check_replica_count(const AdminClient& admin, const ClusterMap& map) {
  if (const std::size_t replica_count = map.placement.at(0).size();
      admin.get_config().replica_count == 1 && replica_count > 1) {
    return make_error(
        ErrorCode::InvalidArgument,
        "the configuration has replica_count = 1, but the cluster has {} replicas per shard",
        replica_count);
  }
  return {};
}

Status ClusterReader::open_cut(const CutOptions& options, const ProgressHandler& report_progress) {
  const bool is_shared = options.part.count > 1;
  Status status;
  if (options.part.number > 1) {
    report_progress("waiting for part 1 to take the cut");
    status = snapshot_.join_cut(options.name, options.part.count);
  } else if (status = snapshot_.take_cut(); status.is_ok()) {
    report_progress("the cut is taken");
    status = is_shared ? snapshot_.share_cut(options.name, options.part.count) : status;
  }
  if (!status.is_ok()) {
    return status;
  }
  shards_ = snapshot_.get_shard_table().list_data_shards();
  const Result<std::map<ShardId, TransactionsReply>> replies = read_transactions();
  if (!replies.is_ok()) {
    return replies.get_status();
  }
  committed_effects_ = list_committed_effects(*replies);
  std::erase_if(shards_, [&](ShardId shard) { return !options.part.has_shard(shard); });
  start_polling();
  return {};
}

Result<std::map<ShardId, TransactionsReply>> ClusterReader::open_markers(
    const std::vector<ShardId>& shards) {
  shards_ = shards;
  if (Status status = snapshot_.mark_shards(shards_); !status.is_ok()) {
    return status;
  }
  Result<std::map<ShardId, TransactionsReply>> replies = read_transactions();
  start_polling();
  return replies;
}

Result<std::map<ShardId, TransactionsReply>> ClusterReader::read_transactions() {
  std::map<ShardId, TransactionsReply> replies;
  for (const ShardId shard : shards_) {
    Result<TransactionsReply> reply = snapshot_.read_transactions(shard);
    if (!reply.is_ok()) {
      return reply.get_status();
    }
    replies[shard] = std::move(*reply);
  }
  return replies;
}

void ClusterReader::start_polling() {
  poll_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      snapshot_.poll_connections();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  });
}

Result<std::string> ClusterReader::read_chunk(AdminClient& client, ShardId shard,
                                              std::string_view key_prefix,
                                              std::string_view cursor) {
  const std::size_t required_count = std::min<std::size_t>(client.get_config().replica_count, 2);
  std::map<NodeId, Answer> answers;
  // On a saturated link, the other jobs' connections can starve this one's for a while.
  constexpr int max_timeout_count = 4;
  std::map<NodeId, int> timeout_counts;
  // Only the first of holders may be asked for the pairs.
  const auto ask_holders = [&](const std::vector<Holder>& holders, bool needs_pairs) {
    std::vector<AdminCall> calls;
    for (const Holder& holder : holders) {
      const bool is_hash_only = !needs_pairs || !calls.empty();
      calls.push_back(snapshot_.make_call(holder.node, "read_cells", shard));
      calls.back().arguments.update({{"key_prefix", encode_hex(key_prefix)},
                                     {"cursor", encode_hex(cursor)},
                                     {"is_hash_only", is_hash_only}});
    }
    std::vector<Result<std::string>> bodies = execute_reads(client, snapshot_, shard, calls);
    for (std::size_t index = 0; index < calls.size(); ++index) {
      answers.erase(calls[index].node);
      if (Result<Answer> answer =
              parse_answer(holders[index], !needs_pairs || index > 0, bodies[index]);
          answer.is_ok()) {
        answers.emplace(calls[index].node, std::move(*answer));
      } else {
        const bool is_final = answer.get_status().code != ErrorCode::Indeterminate ||
                              ++timeout_counts[calls[index].node] == max_timeout_count;
        snapshot_.discard_holder(calls[index].node, shard, answer.get_status(), is_final);
      }
    }
  };
  for (std::size_t min_count = required_count;;) {
    std::vector<Holder> holders = snapshot_.list_holders(shard, min_count);
    const std::size_t holder_count = holders.size();
    std::erase_if(holders, [&](const Holder& holder) { return answers.contains(holder.node); });
    // Each shard waits once for the replicas that have not reached the marker yet.
    const bool has_more_holders = !holders.empty() || (cursor.empty() && holder_count >= min_count);
    if (const auto hash = find_agreed_hash(answers, required_count, has_more_holders)) {
      Answer* best = nullptr;
      for (auto& [node, answer] : answers) {
        if (answer.hash != *hash) {
          snapshot_.discard_holder(
              node, shard,
              make_error(ErrorCode::IoError, "node {}: differs from the other replicas", node));
        } else if (best == nullptr || !answer.body.empty()) {
          best = &answer;
        }
      }
      CHECK_INVARIANT(best != nullptr, "no answer for shard={} has the agreed hash", shard);
      if (!best->body.empty()) {
        return std::move(best->body);
      }
      ask_holders({best->holder}, /*needs_pairs=*/true);
    } else if (!holders.empty()) {
      holders.resize(std::min(holders.size(), answers.empty() ? required_count : holders.size()));
      ask_holders(holders, /*needs_pairs=*/answers.empty());
    } else if (holder_count >= min_count) {
      min_count = holder_count + 1;  // A further replica may still reach the marker.
    } else {
      std::string text =
          fmt::format("cannot verify shard {}, which needs {} readable replicas that agree", shard,
                      required_count);
      for (const auto& [node, answer] : answers) {
        text += fmt::format("; node {}: hash {:016x}", node, answer.hash);
      }
      return snapshot_.make_shard_error(shard, std::move(text));
    }
  }
}

Status ClusterReader::read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                                 const OperationHandler& handle_operation) {
  RecordExporter exporter(handle_operation);
  for (const auto& [effect_shard, effects] : committed_effects_) {
    if (effect_shard == shard) {
      exporter.add_effects(effects, key_prefix);
    }
  }
  const Status status = read_cells(job_index, shard, key_prefix, [&](std::string_view pairs) {
    return exporter.add_pairs(pairs);
  });
  return status.is_ok() ? exporter.finish_shard() : status;
}

Status ClusterReader::read_cells(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                                 const std::function<Status(std::string_view)>& handle_pairs) {
  for (std::string cursor;;) {
    const Result<std::string> body =
        read_chunk(*job_clients_.at(job_index), shard, key_prefix, cursor);
    if (!body.is_ok()) {
      return body.get_status();
    }
    const auto reply = decode_trusted<CellsReply>(*body);
    if (Status status = handle_pairs(reply.pairs); !status.is_ok()) {
      return status;
    }
    if (cursor = reply.cursor; cursor.empty()) {
      snapshot_.release_shard(shard);
      return {};
    }
  }
}

}  // namespace tandemkv
