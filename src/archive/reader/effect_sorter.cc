#include "archive/reader/effect_sorter.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "common/file_error.h"
#include "store/store_batch.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::size_t merge_fan_in = 16;
constexpr std::size_t run_block_bytes = std::size_t{256} << 10;

}  // namespace

Result<std::unique_ptr<RunFile>> RunFile::create_file() {
  auto file = std::make_unique<RunFile>();
  std::error_code error;
  file->directory_ = std::filesystem::temp_directory_path(error);
  if (error) {
    return make_error(ErrorCode::IoError, "cannot use the directory of TMPDIR: {}",
                      error.message());
  }
  std::string path = file->directory_ / "tandemkv-XXXXXX";
  file->descriptor_ = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (!file->descriptor_.is_open() || ::unlink(path.c_str()) != 0) {
    return make_file_error("cannot create a temporary file in", file->directory_);
  }
  return file;
}

Result<ObjectBlock> RunFile::write_block(std::string_view contents) {
  std::string frame;
  ObjectBlock block = append_block(frame, contents);
  block.offset = end_offset_.fetch_add(frame.size());
  for (std::size_t offset = 0; offset < frame.size();) {
    const ssize_t byte_count =
        ::pwrite(descriptor_.get_number(), &frame[offset], frame.size() - offset,
                 static_cast<off_t>(block.offset + offset));
    if (byte_count < 0) {
      return make_file_error("cannot write the temporary file in TMPDIR, which is", directory_);
    }
    offset += byte_count;
  }
  return block;
}

Result<std::string> RunFile::read_block(const ObjectBlock& block) const {
  BlockRange range{"of the temporary file", block.offset, std::string(block.byte_count, '\0')};
  if (::pread(descriptor_.get_number(), range.bytes.data(), block.byte_count,
              static_cast<off_t>(block.offset)) < 0) {
    return make_file_error("cannot read the temporary file in", directory_);
  }
  return range.decode_block(block);
}

// A file system without holes only keeps the space longer.
void RunFile::free_block(const ObjectBlock& block) {
  std::ignore = ::fallocate(descriptor_.get_number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                            static_cast<off_t>(block.offset), static_cast<off_t>(block.byte_count));
}

Status EffectSorter::add_effect(const Effect& effect) {
  if (effect.is_slot_range()) [[unlikely]] {
    const auto range = decode_trusted<SlotRange>(effect.value);
    std::string name;
    for (std::uint32_t offset = 0; offset < range.slot_count; ++offset) {
      append_cell_pairs(buffer_, archived_generation_prefix, effect.key,
                        make_element_cell_name(name, effect.get_field(), range.first_slot + offset),
                        {});
    }
  } else {
    append_cell_pairs(buffer_, archived_generation_prefix, effect.key, effect.cell_name,
                      effect.value);
  }
  return buffer_.get_size() < buffer_bytes_ ? Status() : flush_buffer();
}

Status EffectSorter::flush_buffer() {
  const ByteBuffer pairs = std::exchange(buffer_, {});
  Result<SortedRun> run = write_run(0, [&](const PairHandler& handle_pair) {
    for (const StorePair& pair : sort_pairs(pairs.get_view())) {
      if (Status status = handle_pair(pair); !status.is_ok()) {
        return status;
      }
    }
    return Status();
  });
  if (!run.is_ok()) {
    return run.get_status();
  }
  runs_.push_back(std::move(*run));
  return merge_last_runs();
}

Status EffectSorter::merge_last_runs() {
  while (runs_.size() >= merge_fan_in &&
         runs_[runs_.size() - merge_fan_in].level == runs_.back().level) {
    const std::span<const SortedRun> inputs = std::span(runs_).last(merge_fan_in);
    const KeyRange range = get_key_prefix_range(archived_generation_prefix, "");
    std::vector<PairSource> sources;
    append_sources(inputs, range, sources);
    Result<SortedRun> run = write_run(runs_.back().level + 1, [&](const PairHandler& handle_pair) {
      return merge_pairs(std::move(sources), range, handle_pair);
    });
    if (!run.is_ok()) {
      return run.get_status();
    }
    for (const SortedRun& input : inputs) {
      for (const PairBlock& block : input.blocks) {
        file_.free_block(block.pairs);
      }
    }
    runs_.resize(runs_.size() - merge_fan_in);
    runs_.push_back(std::move(*run));
  }
  return {};
}

Result<EffectSorter::SortedRun> EffectSorter::write_run(
    int level, const std::function<Status(const PairHandler&)>& visit_pairs) {
  SortedRun run{level};
  ByteBuffer pairs;
  std::string last_key;
  const auto write_block = [&] {
    const Result<ObjectBlock> block = file_.write_block(pairs.get_view());
    pairs.clear_contents();
    if (block.is_ok()) {
      run.blocks.push_back({last_key, *block});
    }
    return block.get_status();
  };
  Status status = visit_pairs([&](const StorePair& pair) {
    encode_fields(pairs, pair);
    last_key = pair.key;
    return pairs.get_size() < run_block_bytes ? Status() : write_block();
  });
  status = status.is_ok() && !pairs.is_empty() ? write_block() : status;
  return status.is_ok() ? Result(std::move(run)) : status;
}

void EffectSorter::append_sources(std::span<const SortedRun> runs, const KeyRange& range,
                                  std::vector<PairSource>& sources) const {
  for (const SortedRun& run : runs) {
    sources.emplace_back([this, blocks = select_key_range(run.blocks, range, &PairBlock::last_key),
                          next_index = std::size_t{0}]() mutable {
      return next_index < blocks.size() ? file_.read_block(blocks[next_index++].pairs)
                                        : std::string();
    });
  }
}

}  // namespace tandemkv
