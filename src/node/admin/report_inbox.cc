#include "node/admin/report_inbox.h"

#include <utility>

#include "cluster/preferred_leaders.h"
#include "common/instrumentation.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// The suffix is the version of the encoding.
constexpr std::string_view inbox_key = "map_reports/1";
constexpr int max_collection_attempt_count = 3;

struct PostedReport {
  MapChange change;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.change.kind, self.change.node, self.change.shard, self.change.members,
          self.change.map_version);
  }
};

// An operator's credentials permit any write to the record.
void add_valid_reports(std::string_view value, std::vector<MapChange>& changes) {
  if (std::vector<PostedReport> reports; decode_fields(value, reports)) {
    for (PostedReport& report : reports) {
      if (is_plain_report(report.change.kind)) {
        changes.push_back(std::move(report.change));
      }
    }
  }
}

// The initial placement ignores the zones of the leaders, and all releases must agree on it.
bool needs_first_rebalancing(const ClusterMap& map) {
  if (map.version != 0) {
    return false;
  }
  ClusterMap balanced_map = map;
  balance_leaders(balanced_map);
  return balanced_map.placement != map.placement;
}

}  // namespace

bool ReportInbox::post_reports(const std::vector<MapChange>& reports, Duration repeat_interval,
                               MapStore::Callback callback) {
  std::vector<PostedReport> posted_reports;
  posted_reports.reserve(reports.size());
  for (const MapChange& report : reports) {
    posted_reports.push_back({report});
  }
  std::string value = encode_to_string(posted_reports);
  if (value == posted_reports_ && node_.get_time() < post_time_ + repeat_interval) {
    return false;
  }
  posted_reports_ = std::move(value);
  post_time_ = node_.get_time();
  // A strong write would connect each node to every witness.
  store_.submit_request(
      Request(Consistency::Causal)
          .set_field(inbox_key, fmt::format("{}", node_.get_id()), posted_reports_),
      [callback = std::move(callback)](const Reply& reply) { callback(reply.status); });
  return true;
}

void ReportInbox::collect_reports() {
  const Replica* const replica = node_.find_replica(node_.get_config().get_metadata_shard());
  const RaftLeader* const leader = replica != nullptr ? replica->get_raft_leader() : nullptr;
  if (is_collecting_ || leader == nullptr || !leader->is_serving()) {
    return;
  }
  const Position position{leader->get_term(), replica->get_raft_state().get_log().get_last_index()};
  if (std::exchange(collected_position_, position) == position) {
    return;
  }
  is_collecting_ = true;
  // A write would extend the log, and so cause the next collection.
  store_.submit_request(Request(Consistency::Causal).get_record(inbox_key),
                        [this](const Reply& reply) {
                          if (!reply.is_ok()) {
                            finish_collection(reply.status);
                          } else if (reply.results[0].fields.empty()) {
                            apply_reports({});
                          } else {
                            take_reports();
                          }
                        });
}

void ReportInbox::take_reports() {
  store_.submit_request(Request(Consistency::Causal).get_record(inbox_key).delete_record(inbox_key),
                        [this](const Reply& reply) {
                          if (!reply.is_ok()) {
                            finish_collection(reply.status);
                            return;
                          }
                          COVER_BRANCH("V14_reports_collected");
                          std::vector<MapChange> reports;
                          for (const Field& field : reply.results[0].fields) {
                            add_valid_reports(field.value, reports);
                          }
                          apply_reports(std::move(reports));
                        });
}

void ReportInbox::apply_reports(std::vector<MapChange> reports) {
  const ClusterMap& map = node_.get_cluster_map();
  const bool is_map_new = planned_version_ != map.version;
  // The change has no effect if an operator's has preceded it, whose leaders must stay.
  if (is_map_new && needs_first_rebalancing(map)) {
    reports.push_back({.kind = MapChangeKind::BalanceFirstLeaders});
  }
  // The change that made this map may have left moves unplanned, to bound its work.
  const bool needs_change = !reports.empty() || (is_map_new && !map.moves.empty());
  planned_version_ = map.version;
  if (!needs_change) {
    finish_collection({});
    return;
  }
  store_.change_map(std::move(reports), max_collection_attempt_count,
                    [this](const Status& status) { finish_collection(status); });
}

void ReportInbox::finish_collection(const Status& status) {
  is_collecting_ = false;
  if (!status.is_ok()) {
    collected_position_ = {};
    planned_version_.reset();
  }
}

}  // namespace tandemkv
