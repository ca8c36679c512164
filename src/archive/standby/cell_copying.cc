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

PendingLogs list_pending_logs(const StandbyShards::Selection& shards, const Manifest& manifest,
                              const Manifest& skipped = {}) {
  PendingLogs logs{shards};
  std::erase_if(logs.shards, [&](const StandbyShard* shard) {
    return shard->cursor.manifest_number >= manifest.number;
  });
  for (StandbyShard* shard : logs.shards) {
    const StandbyCursor cursor = shard->cursor.manifest_number < skipped.number
                                     ? move_cursor(shard->cursor, skipped, shard->hashes)
                                     : shard->cursor;
    for (const ManifestIndex::Shard& item : manifest.index.shards) {
      const HashRange hashes = item.cut.detail.hashes;
      // Splits only divide ranges, so one earlier shard has all hashes of item.
      for (const StandbyCursor::Source& source : cursor.sources) {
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

// Passes each effect of logs that belongs to the target of its span, with its ReplayedEntry.
Status replay_effects(StandbyShards& standby, const PendingLogs& logs, const auto& handle_effect,
                      const ProgressHandler& report_progress) {
  const auto select_effects = [&](const ReplayedEntry& replayed) {
    const PendingLogs::Target& target = logs.targets[replayed.span_index];
    Status status;
    bool is_selected = false;
    visit_effects(replayed.entry.effects, [&](const Effect& effect, bool is_new_record) {
      if (is_new_record) {
        const KeyHash hash = get_key_hash(effect.key);
        is_selected = !is_internal_record(effect.key) && target.source_hashes.has_hash(hash) &&
                      target.shard->hashes.has_hash(hash);
      }
      if (is_selected && status.is_ok()) {
        status = handle_effect(replayed, effect);
      }
    });
    return status;
  };
  return replay_logs(standby.get_pool(), logs.spans, select_effects, report_progress);
}

// CB13: each batch then stores the cut up to which the shard may have effects.
void raise_targets(const StandbyShards::Selection& shards, const Manifest& manifest) {
  for (StandbyShard* shard : shards) {
    shard->cursor.target_number = std::max(shard->cursor.target_number, manifest.number);
  }
}

}  // namespace

StandbyCursor move_cursor(StandbyCursor cursor, const Manifest& manifest, HashRange hashes) {
  cursor.manifest_number = manifest.number;
  cursor.target_number = std::max(cursor.target_number, manifest.number);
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

Status delete_cells(StandbyShards& standby, const StandbyShards::Selection& shards) {
  const auto delete_shard_cells = [&](ClusterReader& reader, ShardId id, const TransactionsReply&) {
    StandbyShard& shard = **std::ranges::find(shards, id, &StandbyShard::id);
    const Status status = reader.read_cells(0, id, "", [&](std::string_view pairs) {
      Status result;
      for (Decoder decoder(pairs); result.is_ok() && !decoder.is_at_end();) {
        StorePair pair;
        decoder(pair);
        const std::string key = get_record_key(pair.key);
        result = shard.add_effect(standby.get_client(),
                                  {key, pair.key.substr(get_record_prefix_size(pair.key)), ""});
      }
      return result;
    });
    return status.is_ok()
               ? shard.store_cursor(standby.get_client(), {.stage = StandbyStage::Claimed,
                                                           .archive_id = shard.cursor.archive_id})
               : status;
  };
  return standby.read_states(list_shard_ids(shards), delete_shard_cells);
}

Status apply_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress) {
  const PendingLogs logs = list_pending_logs(shards, manifest);
  raise_targets(logs.shards, manifest);
  const auto add_effect = [&](const ReplayedEntry& replayed, const Effect& effect) {
    const Status status = logs.targets[replayed.span_index].shard->add_effect(
        standby.get_client(replayed.job_index), effect);
    return status.code == ErrorCode::Conflict ? Status() : status;  // store_cursor returns it.
  };
  if (Status status = replay_effects(standby, logs, add_effect, report_progress); !status.is_ok()) {
    return status;
  }
  return standby.process_shards(logs.shards, [&](std::size_t job_index, StandbyShard& shard) {
    return shard.store_cursor(standby.get_client(job_index),
                              move_cursor(shard.cursor, manifest, shard.hashes));
  });
}

Status check_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& readable, const Manifest& manifest,
                  const ProgressHandler& report_progress) {
  return replay_logs(
      standby.get_pool(), list_pending_logs(shards, manifest, readable).spans,
      [](const ReplayedEntry&) { return Status(); }, report_progress);
}

Result<std::size_t> check_and_apply_logs(StandbyShards& standby,
                                         const StandbyShards::Selection& shards,
                                         const Manifest& manifest,
                                         const ProgressHandler& report_progress) {
  const PendingLogs logs = list_pending_logs(shards, manifest);
  std::vector<ByteBuffer> span_effects(logs.spans.size());
  std::atomic<std::size_t> byte_count = 0;
  const auto buffer_effect = [&](const ReplayedEntry& replayed, const Effect& effect) {
    if ((byte_count += effect.key.size() + effect.cell_name.size() + effect.value.size()) <=
        max_buffered_effect_bytes) {
      encode_fields(span_effects[replayed.span_index], effect);
    }
    return Status();
  };
  Status status = replay_effects(standby, logs, buffer_effect, report_progress);
  const auto apply_effects = [&](std::size_t job_index, StandbyShard& shard) {
    RoleClient& client = standby.get_client(job_index);
    Status result;
    for (std::size_t index = 0; index < span_effects.size(); ++index) {
      if (logs.targets[index].shard == &shard) {
        visit_effects(span_effects[index].get_view(), [&](const Effect& effect, bool) {
          result = result.is_ok() ? shard.add_effect(client, effect) : result;
        });
      }
    }
    return result.is_ok()
               ? shard.store_cursor(client, move_cursor(shard.cursor, manifest, shard.hashes))
               : result;
  };
  if (status.is_ok() && byte_count > max_buffered_effect_bytes) {
    span_effects.clear();
    status = apply_logs(standby, shards, manifest, report_progress);
  } else if (status.is_ok()) {
    raise_targets(logs.shards, manifest);
    status = standby.process_shards(logs.shards, apply_effects);
  }
  return status.is_ok() ? Result(byte_count.load()) : status;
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
      // An archiver rewrites what a store has lost.
      return make_error(ErrorCode::Unavailable,
                        "shard {} has cut:{}, which is beyond the archive, or beyond a gap that "
                        "other shards precede",
                        shard->id, shard->cursor.manifest_number);
    }
  }
  Result<Manifest> manifest = find_last_manifest(catalog, last, [&](const ManifestIndex& index) {
    return index.gap_count <= first_cursor.gap_count;
  });
  if (manifest.is_ok() && manifest->number == 0) {
    return make_error(ErrorCode::InvalidArgument,
                      "a gap follows the standby's cut:{}, which has been pruned",
                      first_cursor.manifest_number);
  }
  return manifest;
}

}  // namespace tandemkv
