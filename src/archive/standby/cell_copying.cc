#include "archive/standby/cell_copying.h"

#include <algorithm>
#include <map>

#include "archive/reader/archive_reader.h"
#include "archive/reader/cut_locks.h"
#include "archive/reader/log_replay.h"
#include "data/additions.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// The amounts of committed locks, by key and by cell name.
using Additions = std::map<std::string, std::map<std::string, std::vector<std::string>>>;

// Adds the sums of the amounts and the stored values to the shard's last batch. A full batch must
// not be sent without the new stage, since a repeat would add the amounts again.
Status append_sums(ClusterReader& reader, StandbyShard& shard, const Additions& additions) {
  for (const auto& record : additions) {
    const std::string& key = record.first;
    const auto& cells = record.second;
    std::string record_prefix;
    append_record_prefix(record_prefix, "", key);
    std::map<std::string, std::string, std::less<>> values;
    bool has_passed_record = false;
    const Status status = reader.read_cells(0, shard.id, key, [&](std::string_view pairs) {
      for (Decoder decoder(pairs); !decoder.is_at_end() && !has_passed_record;) {
        StorePair pair;
        decoder(pair);
        pair.key.remove_prefix(generation_prefix_bytes);
        has_passed_record = !pair.key.starts_with(record_prefix);
        if (const std::string name(has_passed_record ? "" : pair.key.substr(record_prefix.size()));
            cells.contains(name)) {
          values[name] = pair.value;
        }
      }
      return has_passed_record ? Status{ErrorCode::Duplicate} : Status();
    });
    if (!status.is_ok() && !has_passed_record) {
      return status;
    }
    for (const auto& [name, amounts] : cells) {
      std::string& value = values[name];
      for (const std::string& amount : amounts) {
        value = apply_addition(value, amount);
      }
      encode_fields(shard.effects, Effect{key, name, value});
    }
  }
  return {};
}

// The entries between the cuts of some shards and a later one.
struct PendingLogs {
  struct Target {
    StandbyShard* shard = nullptr;
    HashRange source_hashes;  // An ancestor's entries have more.
  };

  StandbyShards::Selection shards;  // Those with an earlier cut.
  std::vector<LogSpan> spans;
  std::vector<Target> targets;  // Of each span.
};

PendingLogs list_pending_logs(const StandbyShards::Selection& shards, const Manifest& manifest) {
  PendingLogs logs{shards};
  std::erase_if(logs.shards, [&](const StandbyShard* shard) {
    return shard->cursor.manifest_number >= manifest.number;
  });
  for (StandbyShard* shard : logs.shards) {
    for (const ManifestIndex::Shard& item : manifest.index.shards) {
      const HashRange hashes = item.cut.detail.hashes;
      // Splits only divide ranges, so one earlier shard has all hashes of item.
      for (const StandbyCursor::Source& source : shard->cursor.sources) {
        if (hashes.has_common_hash(shard->hashes) && source.hashes.has_range(hashes) &&
            source.index < item.cut.index) {
          logs.spans.push_back({item.shard, item.segment, source.index + 1, item.cut.index});
          logs.targets.push_back({shard, hashes});
        }
      }
    }
  }
  return logs;
}

}  // namespace

StandbyCursor move_cursor(StandbyCursor cursor, const Manifest& manifest, HashRange hashes) {
  cursor.manifest_number = manifest.number;
  cursor.gap_count = manifest.index.gap_count;
  cursor.time_ms = manifest.index.get_earliest_time_ms();
  cursor.sources.clear();
  for (const ManifestIndex::Shard& item : manifest.index.shards) {
    if (item.cut.detail.hashes.has_common_hash(hashes)) {
      cursor.sources.push_back({item.cut.detail.hashes, item.cut.index});
    }
  }
  return cursor;
}

Status load_cells(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress) {
  CatalogPool& pool = standby.get_pool();
  ArchiveReader reader(pool.get_catalog(), manifest, {.job_count = pool.get_job_count()});
  std::vector<HashRange> ranges;
  for (const StandbyShard* shard : shards) {
    ranges.push_back(shard->hashes);
  }
  if (Status status = reader.prepare_hashes(ranges, report_progress); !status.is_ok()) {
    return status;
  }
  std::atomic<std::size_t> loaded_count = 0;
  return standby.process_shards(shards, [&](std::size_t job_index, StandbyShard& shard) {
    RoleClient& client = standby.get_client(job_index);
    std::string record_prefix;
    std::string key;
    const Status status = reader.read_cells(job_index, shard.hashes, [&](const StorePair& pair) {
      if (record_prefix.empty() || !pair.key.starts_with(record_prefix)) {
        record_prefix = pair.key.substr(0, get_record_prefix_size(pair.key));
        key = get_record_key(pair.key);
        if (job_index == 0) {
          report_progress(
              fmt::format("loaded {} of {} shards", loaded_count.load(), shards.size()));
        }
      }
      return shard.add_effect(client, {key, pair.key.substr(record_prefix.size()), pair.value});
    });
    ++loaded_count;
    StandbyCursor cursor = shard.cursor;
    cursor.stage = StandbyStage::Following;
    return status.is_ok() ? shard.store_cursor(client, std::move(cursor)) : status;
  });
}

Status apply_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress) {
  const PendingLogs logs = list_pending_logs(shards, manifest);
  const auto add_effects = [&](const ReplayedEntry& replayed) {
    const PendingLogs::Target& target = logs.targets[replayed.span_index];
    RoleClient& client = standby.get_client(replayed.job_index);
    Status status;
    bool is_selected = false;
    visit_effects(replayed.entry.effects, [&](const Effect& effect, bool is_new_record) {
      if (is_new_record) {
        const KeyHash hash = get_key_hash(effect.key);
        is_selected = !is_internal_record(effect.key) && target.source_hashes.has_hash(hash) &&
                      target.shard->hashes.has_hash(hash);
      }
      if (is_selected && status.is_ok()) {
        status = target.shard->add_effect(client, effect);
      }
    });
    return status;
  };
  if (Status status = replay_logs(standby.get_pool(), logs.spans, add_effects, report_progress);
      !status.is_ok()) {
    return status;
  }
  return standby.process_shards(logs.shards, [&](std::size_t job_index, StandbyShard& shard) {
    return shard.store_cursor(standby.get_client(job_index),
                              move_cursor(shard.cursor, manifest, shard.hashes));
  });
}

Status check_pending_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                          const Manifest& manifest, const ProgressHandler& report_progress) {
  return check_log_segments(standby.get_pool(), list_pending_logs(shards, manifest).spans,
                            report_progress);
}

Status apply_committed_locks(StandbyShards& standby, const StandbyShards::Selection& shards,
                             const Manifest& manifest, const ProgressHandler& report_progress) {
  if (shards.empty()) {
    return {};
  }
  const auto lock_effects = resolve_cut_locks(standby.get_pool(), manifest.index, report_progress);
  if (!lock_effects.is_ok()) {
    return lock_effects.get_status();
  }
  Status status;
  std::map<ShardId, Additions> additions;
  const auto add_effect = [&](const Effect& effect, bool /*is_new_record*/) {
    const auto shard = std::ranges::find_if(shards, [&](const StandbyShard* candidate) {
      return candidate->hashes.has_hash(get_key_hash(effect.key));
    });
    if (shard == shards.end() || !status.is_ok() || is_internal_record(effect.key)) {
      return;
    }
    if (effect.is_addition()) {
      additions[(*shard)->id][std::string(effect.key)]
               [field_cell_tag + std::string(effect.get_field())]
                   .emplace_back(effect.value);
    } else {
      status = (*shard)->add_effect(standby.get_client(), effect);
    }
  };
  for (const std::vector<std::string>& locks : *lock_effects) {
    for (const std::string& effects : locks) {
      visit_effects(effects, add_effect);
    }
  }
  std::vector<ShardId> read_shards;
  read_shards.reserve(additions.size());
  for (const auto& [id, records] : additions) {
    read_shards.push_back(id);
  }
  const auto read_sums = [&](ClusterReader& reader, ShardId id, const TransactionsReply&) {
    return append_sums(reader, **std::ranges::find(shards, id, &StandbyShard::id),
                       additions.at(id));
  };
  status = status.is_ok() ? standby.read_states(read_shards, read_sums) : status;
  return status.is_ok() ? standby.set_stage(shards, StandbyStage::Final) : status;
}

Result<Manifest> find_reachable_manifest(ArchiveCatalog& catalog,
                                         const StandbyShards::Selection& shards,
                                         const Manifest& last) {
  const StandbyCursor& first_cursor = shards.front()->cursor;
  for (const StandbyShard* shard : shards) {
    if (shard->cursor.gap_count != first_cursor.gap_count ||
        shard->cursor.manifest_number > last.number) {
      return make_error(ErrorCode::InvalidArgument,
                        "shard {} has cut:{}, which is beyond the archive, or beyond a gap that "
                        "other shards precede; create the standby again",
                        shard->id, shard->cursor.manifest_number);
    }
  }
  Result<Manifest> manifest = find_last_manifest(catalog, last, [&](const ManifestIndex& index) {
    return index.gap_count <= first_cursor.gap_count;
  });
  if (manifest.is_ok() && manifest->number == 0) {
    return make_error(ErrorCode::InvalidArgument,
                      "a gap follows the standby's cut:{}, which has been pruned; create the "
                      "standby again",
                      first_cursor.manifest_number);
  }
  return manifest;
}

}  // namespace tandemkv
