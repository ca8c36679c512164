#include "archive/reader/log_replay.h"

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "archive/format/logged_entries.h"

namespace tandemkv {
namespace {

// The part of one chunk that a span needs.
struct ChunkUse {
  std::size_t span_index = 0;
  ShardId shard{};
  LogIndex last_index = 0;
  ObjectBlock runs;
};

// One request reads all chunks that the spans need of a segment.
struct SegmentUse {
  BlockLocation blocks;
  std::uint64_t begin = UINT64_MAX;
  std::uint64_t end = 0;
  std::vector<ChunkUse> chunks;
};

// Follows the links of the chunks from the end of each span to its start. Each index is read once
// for all spans.
class ReplayPlanner {
 public:
  ReplayPlanner(CatalogPool& pool, const std::vector<LogSpan>& spans) : pool_(pool), spans_(spans) {
    for (std::size_t index = 0; index < spans.size(); ++index) {
      pending_[spans[index].segment].push_back(
          {index, spans[index].shard, spans[index].last_index});
    }
  }

  // Returns the uses in the order of each span's entries.
  Result<std::vector<SegmentUse>> make_plan(const ProgressHandler& report_progress) {
    std::vector<SegmentUse> plan;
    while (!pending_.empty()) {
      auto pending = pending_.extract(pending_.begin());
      const Result<IndexedObject<SegmentIndex>> segment = take_segment(pending.key());
      if (!segment.is_ok()) {
        return segment.get_status();
      }
      SegmentUse use{segment->blocks};
      for (const ChunkUse& request : pending.mapped()) {
        if (Status status = add_chunk(segment->index, request, use); !status.is_ok()) {
          return status;
        }
      }
      if (!use.chunks.empty()) {
        plan.push_back(std::move(use));
        report_progress(fmt::format("found {} segments", plan.size()));
      }
    }
    std::ranges::reverse(plan);
    return plan;
  }

 private:
  // It alternates between the streams, so that neighbors in the plan have different shards.
  struct LaterFirst {
    bool operator()(const SegmentId& left, const SegmentId& right) const {
      return std::tie(left.stream.partitioning, left.sequence, left.stream) >
             std::tie(right.stream.partitioning, right.sequence, right.stream);
    }
  };

  Status add_chunk(const SegmentIndex& segment, ChunkUse request, SegmentUse& use) {
    const LogIndex first_index = spans_[request.span_index].first_index;
    const SegmentChunk* const chunk = segment.find_chunk(request.shard);
    if (chunk == nullptr || chunk->next_index <= request.last_index ||
        chunk->gapless_index > first_index) {
      return make_error(ErrorCode::IoError,
                        "object {} does not continue the entries of shard {} from index={} to {}",
                        use.blocks.name, request.shard, first_index, request.last_index);
    }
    if (chunk->first_index <= request.last_index) {
      request.runs = chunk->runs;
      use.chunks.push_back(request);
      use.begin = std::min(use.begin, chunk->runs.offset);
      use.end = std::max(use.end, chunk->runs.get_end());
    }
    if (chunk->first_index > first_index) {
      pending_[chunk->previous_segment].push_back(
          {request.span_index, chunk->previous_shard,
           std::min(request.last_index, chunk->first_index - 1)});
    }
    return {};
  }

  // Reads ahead, increasingly far. Errors count only once a segment is needed, since the earlier
  // ones may be pruned.
  Result<IndexedObject<SegmentIndex>> take_segment(SegmentId id) {
    constexpr std::uint64_t max_depth = 64;
    if (!read_segments_.contains(id)) {
      std::uint64_t& depth = depths_[id.stream];
      depth = std::clamp<std::uint64_t>(2 * depth, 1, max_depth);
      std::vector<Result<IndexedObject<SegmentIndex>>> segments(
          std::clamp<std::uint64_t>(id.sequence, 1, depth), Status());
      std::ignore = pool_.process_items(segments.size(), [&](std::size_t job, std::size_t index) {
        segments[index] = pool_.get_catalog(job).read_object<SegmentIndex>(
            make_segment_name({id.stream, id.sequence - index}));
        return Status();
      });
      for (std::size_t index = 0; index < segments.size(); ++index) {
        read_segments_.insert_or_assign({id.stream, id.sequence - index},
                                        std::move(segments[index]));
      }
    }
    return std::move(read_segments_.extract(id).mapped());
  }

  CatalogPool& pool_;
  const std::vector<LogSpan>& spans_;
  std::map<SegmentId, std::vector<ChunkUse>, LaterFirst> pending_;  // Their runs are unset.
  std::map<SegmentId, Result<IndexedObject<SegmentIndex>>> read_segments_;
  std::map<SegmentStream, std::uint64_t> depths_;
};

using ReplayHandler = std::function<Status(const ReplayedEntry&)>;

// Passes the entries from next_index on, and advances that.
Status replay_chunk(std::size_t job_index, const BlockRange& range, const ChunkUse& use,
                    LogIndex& next_index, const ReplayHandler& handle_entry) {
  const Result<std::string> runs = range.decode_block(use.runs);
  if (!runs.is_ok()) {
    return runs.get_status();
  }
  Status handler_status;
  for (Decoder decoder(*runs); !decoder.is_at_end();) {
    EntryRun run;
    decoder(run);
    const Status status =
        visit_checked_entries(use.shard, run, [&](Position position, const Entry& entry) {
          if (position.index == next_index && next_index <= use.last_index) {
            handler_status =
                handle_entry({job_index, use.span_index, use.shard, next_index++, entry});
          }
          return handler_status;
        });
    if (!status.is_ok()) {
      return handler_status.is_ok() ? make_damage_error(range.name, status.message) : status;
    }
  }
  return next_index == use.last_index + 1
             ? Status()
             : make_damage_error(
                   range.name, fmt::format("it lacks index={} of shard {}", next_index, use.shard));
}

Status replay_segments(CatalogPool& pool, std::span<const SegmentUse> uses,
                       std::vector<LogIndex>& next_indexes, const ReplayHandler& handle_entry) {
  std::vector<Result<BlockRange>> ranges(uses.size(), Status());
  const Status status = pool.process_items(uses.size(), [&](std::size_t job, std::size_t index) {
    const SegmentUse& use = uses[index];
    ranges[index] = use.blocks.read_blocks(pool.get_catalog(job).get_store(), use.begin, use.end);
    return ranges[index].get_status();
  });
  if (!status.is_ok()) {
    return status;
  }
  std::vector<std::vector<std::pair<const BlockRange*, const ChunkUse*>>> span_chunks(
      next_indexes.size());
  for (std::size_t index = 0; index < uses.size(); ++index) {
    for (const ChunkUse& chunk : uses[index].chunks) {
      span_chunks[chunk.span_index].emplace_back(&*ranges[index], &chunk);
    }
  }
  return pool.process_items(span_chunks.size(), [&](std::size_t job, std::size_t span_index) {
    LogIndex next_index = next_indexes[span_index];  // Its neighbors belong to other threads.
    for (const auto& [range, chunk] : span_chunks[span_index]) {
      if (Status error = replay_chunk(job, *range, *chunk, next_index, handle_entry);
          !error.is_ok()) {
        return error;
      }
    }
    next_indexes[span_index] = next_index;
    return Status();
  });
}

}  // namespace

Status replay_logs(CatalogPool& pool, const std::vector<LogSpan>& spans,
                   const ReplayHandler& handle_entry, const ProgressHandler& report_progress) {
  constexpr std::uint64_t batch_bytes = std::uint64_t{128} << 20;
  constexpr std::size_t max_batch_segments = 1024;
  const Result<std::vector<SegmentUse>> plan =
      ReplayPlanner(pool, spans).make_plan(report_progress);
  if (!plan.is_ok()) {
    return plan.get_status();
  }
  std::vector<LogIndex> next_indexes(spans.size());
  std::ranges::transform(spans, next_indexes.begin(), &LogSpan::first_index);
  for (std::size_t begin = 0, end = 0; begin < plan->size(); begin = end) {
    report_progress(fmt::format("read {} of {} segments", begin, plan->size()));
    for (std::uint64_t byte_count = 0;
         end < std::min(plan->size(), begin + max_batch_segments) && byte_count < batch_bytes;
         ++end) {
      byte_count += (*plan)[end].end - (*plan)[end].begin;
    }
    if (Status status = replay_segments(pool, std::span(*plan).subspan(begin, end - begin),
                                        next_indexes, handle_entry);
        !status.is_ok()) {
      return status;
    }
  }
  return {};
}

}  // namespace tandemkv
