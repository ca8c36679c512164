#include "backup/backup.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "backup/cluster_snapshot.h"
#include "backup/record_exporter.h"
#include "data/cells.h"
#include "data/effects.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using Exporters = std::map<ShardId, RecordExporter>;

// A lock in the cut belongs to a committed transaction exactly if its decider has a kept result in
// the cut: the decider discards that only after the participant has committed the decision (T4).
Status resolve_locks(ClusterSnapshot& snapshot, Exporters& exporters) {
  std::set<TransactionId> committed;
  std::map<ShardId, std::vector<TransactionsReply::PreparedPart>> prepared_parts;
  for (const auto& [shard, exporter] : exporters) {
    Result<TransactionsReply> reply = snapshot.read_transactions(shard);
    if (!reply.is_ok()) {
      return reply.get_status();
    }
    committed.insert(reply->committed.begin(), reply->committed.end());
    prepared_parts[shard] = std::move(reply->prepared_parts);
  }
  for (const auto& [shard, parts] : prepared_parts) {
    for (const TransactionsReply::PreparedPart& part : parts) {
      if (committed.contains(part.transaction)) {
        exporters.at(shard).add_effects(part.effects);
      }
    }
  }
  return {};
}

// True if the effects, applied to an empty record, leave one that exists at time_ms.
bool creates_record(std::string_view effects, std::int64_t time_ms) {
  std::map<std::string_view, std::string_view> cells;
  visit_effects(effects,
                [&](const Effect& effect, bool) { cells[effect.cell_name] = effect.value; });
  return parse_deadline(cells[deadline_cell_name]).value_or(INT64_MAX) > time_ms &&
         std::ranges::any_of(cells, [](const auto& cell) {
           return cell.first.starts_with(field_cell_tag) && !cell.second.empty();
         });
}

}  // namespace

Result<BackupSummary> create_backup(AdminClient& admin, const ClusterMap& map,
                                    const std::filesystem::path& path, Duration max_pause,
                                    const ProgressHandler& report_progress) {
  BackupWriter writer(path);
  const std::vector<ShardId> shards = get_data_shards(admin.get_config());
  Exporters exporters;
  for (const ShardId shard : shards) {
    exporters.try_emplace(shard,
                          [&](const Operation& operation) { writer.add_operation(operation); });
  }
  ClusterSnapshot snapshot(admin);
  Status status = writer.create_file();
  if (status.is_ok()) {
    status = snapshot.mark_shards(shards, max_pause);
  }
  if (status.is_ok()) {
    report_progress(fmt::format("writes paused for at most {:.1f} ms",
                                static_cast<double>(snapshot.get_pause_duration().count()) / 1000));
    status = snapshot.agree_on_hashes(report_progress);
  }
  if (status.is_ok()) {
    status = resolve_locks(snapshot, exporters);
  }
  if (status.is_ok()) {
    status = snapshot.stream_cells("", [&](ShardId shard, std::string_view pairs, bool is_last) {
      exporters.at(shard).add_pairs(pairs);
      if (is_last) {
        exporters.extract(shard).mapped().finish_shard();
      }
      report_progress(fmt::format("{} of {} shards, {} records", shards.size() - exporters.size(),
                                  shards.size(), writer.get_record_count()));
      return writer.get_status().is_ok();
    });
  }
  if (!status.is_ok()) {
    return status;
  }
  ClusterConfig config = admin.get_config();
  apply_stored_settings(map.settings, config);
  return writer.finish_file(config, map.cluster_id, snapshot.get_cut_time_ms());
}

Status scan_keys(AdminClient& admin, std::string_view key_prefix,
                 const std::function<bool(const std::string&)>& handle_key) {
  ClusterSnapshot snapshot(admin);
  if (Status status = snapshot.mark_shards(get_data_shards(admin.get_config())); !status.is_ok()) {
    return status;
  }
  const std::int64_t time_ms = snapshot.get_cut_time_ms();
  std::map<ShardId, std::string> last_keys;  // That were passed on, or that have expired.
  return snapshot.stream_cells(key_prefix, [&](ShardId shard, std::string_view pairs, bool) {
    for (Decoder decoder(pairs); !decoder.is_at_end();) {
      StorePair pair;
      decoder(pair);
      const std::string_view cell_name = pair.key.substr(get_record_prefix_size(pair.key));
      // The deadline is the first cell of its record.
      if (cell_name == deadline_cell_name && parse_deadline(pair.value) <= time_ms) {
        last_keys[shard] = get_record_key(pair.key);
      }
      if (cell_name == replacement_cell_name && creates_record(pair.value, time_ms)) {
        last_keys[shard].clear();
      } else if (!cell_name.starts_with(field_cell_tag)) {
        continue;
      }
      const std::string key = get_record_key(pair.key);
      if (is_internal_record(key) && !is_gateway_record(key_prefix)) {
        continue;
      }
      if (std::exchange(last_keys[shard], key) != key && !handle_key(key)) {
        return false;
      }
    }
    return true;
  });
}

}  // namespace tandemkv
