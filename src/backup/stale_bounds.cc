#include "backup/stale_bounds.h"

#include <algorithm>
#include <future>
#include <map>

#include "backup/cluster_reader.h"
#include "backup/tool_requests.h"
#include "data/order_tree.h"
#include "runtime/random_seed.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Returns a key whose insertion and removal replace the bound. It has no byte of a removed member.
std::string make_probe_key(const OrderTree::StaleBound& stale, std::size_t score_bytes) {
  std::string key = stale.first_key + '\0';
  if (!stale.is_first_slot) {
    const std::size_t index = std::ranges::mismatch(stale.bound, key).in2 - key.begin();
    if (index < score_bytes) {
      key = stale.bound;
      key.resize(score_bytes, '\0');
    } else {
      key.resize(index + 1);
      --key.back();
    }
    key.resize(std::max(key.size(), stale.bound.size()), '\xff');
  }
  key += fmt::format("{:016x}", make_random_seed());
  return key.substr(0, score_bytes + max_member_bytes);
}

// Collects the requests for the cells of one shard, which arrive in key order.
class RepairCollector {
 public:
  Status add_pairs(std::string_view pairs) {
    for (Decoder decoder(pairs); !decoder.is_at_end();) {
      StorePair pair;
      decoder(pair);
      if (record_prefix_.empty() || !pair.key.starts_with(record_prefix_)) {
        finish_record();
        record_prefix_ = pair.key.substr(0, get_record_prefix_size(pair.key));
      }
      const std::string_view name = pair.key.substr(record_prefix_.size());
      if (name.starts_with(field_cell_tag) && is_collection(pair.value) &&
          get_field_type(pair.value) != FieldType::List &&
          decode_collection_header(pair.value).root_level > 0) {
        headers_.emplace(name.substr(1), pair.value);
      } else if (!headers_.empty() && OrderTree::is_key_cell(name)) {
        cells_.emplace(name, pair.value);
      }
    }
    return {};
  }

  std::vector<Request> take_requests() {
    finish_record();
    return std::move(requests_);
  }

 private:
  void finish_record() {
    for (const auto& [field, value] : headers_) {
      const std::string key = get_record_key(record_prefix_);
      const FieldType type = get_field_type(value);
      const std::size_t score_bytes = type == FieldType::Set ? 0 : sortable_number_bytes;
      for (const OrderTree::StaleBound& stale :
           OrderTree::list_stale_bounds(field, decode_collection_header(value), cells_)) {
        const std::string probe = make_probe_key(stale, score_bytes);
        const std::string_view member = std::string_view(probe).substr(score_bytes);
        Request& request = requests_.emplace_back(Consistency::Strong);
        request.permit_reserved_keys()
            .require_type(key, field, type)
            .require_no_member(key, field, member);
        if (type == FieldType::Set) {
          request.add_member(key, field, member);
        } else {
          request.set_score(key, field, member, decode_score(probe));
        }
        request.remove_member(key, field, member);
      }
    }
    headers_.clear();
    cells_.clear();
  }

  std::string record_prefix_;
  std::map<std::string, std::string> headers_;  // Of the record's trees with inner nodes, by field.
  OrderTree::KeyCells cells_;
  std::vector<Request> requests_;
};

// Returns the requests of each of shards.
Result<std::vector<std::vector<Request>>> list_repairs(AdminClient& admin,
                                                       const std::vector<ShardId>& shards) {
  std::vector<std::unique_ptr<AdminClient>> job_clients;
  while (job_clients.size() < shards.size()) {
    job_clients.push_back(admin.open_sibling());
  }
  ClusterReader reader(admin, std::move(job_clients));
  if (Status status = reader.open_markers(shards).get_status(); !status.is_ok()) {
    return status;
  }
  std::vector<RepairCollector> collectors(shards.size());
  std::vector<std::future<Status>> jobs;
  jobs.reserve(shards.size());
  for (std::size_t index = 0; index < shards.size(); ++index) {
    jobs.push_back(std::async(std::launch::async, [&, index] {
      return reader.read_cells(index, shards[index], "",
                               std::bind_front(&RepairCollector::add_pairs, &collectors[index]));
    }));
  }
  std::vector<std::vector<Request>> requests;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (Status status = jobs[index].get(); !status.is_ok()) {
      return status;
    }
    requests.push_back(collectors[index].take_requests());
  }
  return requests;
}

// Returns those of shards that had a stale bound.
Result<std::vector<ShardId>> repair_shards(AdminClient& admin, Session& session,
                                           const std::vector<ShardId>& shards) {
  const auto requests = list_repairs(admin, shards);
  if (!requests.is_ok()) {
    return requests.get_status();
  }
  std::vector<ShardId> stale_shards;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    for (const Request& request : (*requests)[index]) {
      if (const Reply reply = execute_with_retries(session, request);
          !reply.is_ok() && reply.status.code != ErrorCode::ConditionFailed) {
        return reply.status;
      }
    }
    if (!(*requests)[index].empty()) {
      stale_shards.push_back(shards[index]);
    }
  }
  return stale_shards;
}

}  // namespace

// A removal can pass a stale bound to another node, so only a read without any ends a shard.
Status replace_stale_bounds(AdminClient& admin, Client& client, const std::vector<ShardId>& shards,
                            const ProgressHandler& report_progress) {
  constexpr std::size_t job_count = 8;
  constexpr int max_pass_count = 10;
  Session session = client.open_session();
  for (std::size_t begin = 0; begin < shards.size(); begin += job_count) {
    report_progress(fmt::format("Searched the sets of {} of {} shards", begin, shards.size()));
    const auto batch = std::span(shards).subspan(begin, std::min(job_count, shards.size() - begin));
    Result<std::vector<ShardId>> remaining = std::vector(batch.begin(), batch.end());
    for (int count = 0; remaining.is_ok() && !remaining->empty(); ++count) {
      if (count == max_pass_count) {
        return make_error(ErrorCode::Conflict,
                          "a set of shard {} still has a part of a removed member after {} passes",
                          remaining->front(), count);
      }
      remaining = repair_shards(admin, session, *remaining);
    }
    if (!remaining.is_ok()) {
      return remaining.get_status();
    }
  }
  return {};
}

}  // namespace tandemkv
