#include "store/tables/run_cursor.h"

#include <algorithm>

#include "common/yield_point.h"
#include "wire/codec.h"

namespace tandemkv {

RunCursor::RunCursor(StoreFiles& files, const Run& run, const ReadOptions& options)
    : files_(files), options_(options), next_slices_(run.find_slices(options.begin, options.end)) {
  advance_entry();
}

bool RunCursor::find_next_block() {
  is_first_block_ = false;
  bool has_block = reader_ && !is_last_block_ && reader_->advance_block();
  while (!has_block) {
    if (reader_) {
      status_ = reader_->get_status();
      reader_.reset();
    }
    if (next_slices_.empty() || !status_.is_ok()) {
      return false;
    }
    const Slice& slice = next_slices_.front();
    next_slices_ = next_slices_.subspan(1);
    table_ = slice.table.get();
    begin_ = std::max<std::string_view>(options_.begin, slice.first_key);
    end_ = std::min<std::string_view>(options_.end, slice.end_key);
    is_first_block_ = true;
    has_block =
        reader_.emplace(files_, *table_, options_.access).seek_block(begin_, options_.record_hash);
  }
  return true;
}

bool RunCursor::open_next_block() {
  if (!find_next_block()) {
    return false;
  }
  const Result<std::string_view> contents = reader_->read_block(end_, options_.readahead_bytes);
  if (!contents.is_ok()) {
    status_ = contents.get_status();
    return false;
  }
  remaining_entries_ = *contents;
  is_last_block_ = reader_->reaches_key(end_);
  return true;
}

void RunCursor::decode_entry() {
  Decoder decoder(remaining_entries_);
  std::size_t shared_bytes = 0;
  std::size_t suffix_bytes = 0;
  std::size_t payload_code = 0;
  decoder(shared_bytes, suffix_bytes, payload_code);
  const std::string_view bytes = decoder.get_remainder();
  const std::size_t entry_bytes = suffix_bytes + payload_code / 2;
  CHECK_INVARIANT(shared_bytes <= key_.get_size() && entry_bytes <= bytes.size(),
                  "table {} has a malformed entry of {} bytes", table_->file, entry_bytes);
  key_.set_size(shared_bytes);
  key_.append_bytes({bytes.data(), suffix_bytes});
  payload_ = {bytes.data() + suffix_bytes, payload_code / 2};
  is_location_ = payload_code % 2 != 0;
  remaining_entries_ = bytes.substr(entry_bytes);
}

void RunCursor::advance_entry() {
  is_valid_ = false;
  while (!is_valid_ && (!remaining_entries_.empty() || open_next_block())) {
    yield_if_due();
    decode_entry();
    if (is_last_block_ && get_key() >= end_) {
      remaining_entries_ = {};
    } else {
      is_valid_ = !is_first_block_ || get_key() >= begin_;
    }
  }
}

MergingCursor::MergingCursor(StoreFiles& files, RunSpan runs, const ReadOptions& options) {
  const std::uint64_t bytes_per_readahead_byte =
      count_run_bytes(runs) / (options.readahead_bytes + 1) + 1;
  ReadOptions run_options = options;
  cursors_.reserve(runs.size());
  for (auto run = runs.rbegin(); run != runs.rend() && status_.is_ok(); ++run) {
    if (!options.record_hash) {
      run_options.readahead_bytes =
          std::min((*run)->byte_count / bytes_per_readahead_byte, max_transfer_bytes);
    }
    order_.insert(order_.begin(), &cursors_.emplace_back(files, **run, run_options));
    restore_order(0);
  }
}

std::size_t MergingCursor::advance_entry() {
  std::size_t byte_count = 0;
  const auto advance_cursor = [&](std::size_t position) {
    RunCursor& cursor = *order_[position];
    byte_count += cursor.get_key().size() + cursor.get_payload().size();
    cursor.advance_entry();
    restore_order(position);
  };
  while (order_.size() > 1 && order_[1]->get_key() == order_[0]->get_key()) {
    advance_cursor(1);
  }
  if (!order_.empty()) {
    advance_cursor(0);
  }
  return byte_count;
}

void MergingCursor::restore_order(std::size_t position) {
  RunCursor* const cursor = order_[position];
  if (!cursor->is_valid()) {
    order_.erase(order_.begin() + static_cast<std::ptrdiff_t>(position));
    if (!cursor->get_status().is_ok()) {
      status_ = cursor->get_status();
      order_.clear();
    }
    return;
  }
  for (; position + 1 < order_.size(); ++position) {
    RunCursor* const next = order_[position + 1];
    if (const int comparison = cursor->get_key().compare(next->get_key());
        comparison < 0 || (comparison == 0 && cursor < next)) {
      break;
    }
    order_[position] = next;
  }
  order_[position] = cursor;
}

FileReader& ValueReader::get_file(const RunCursor& entry, const ValueLocation& location) {
  if (!file_ || file_->get_file_number() != location.file) {
    const Table& table = entry.get_table();
    file_.emplace(*files_.directory, location.file,
                  location.file == table.file ? table_extension : values_extension,
                  table.is_metadata, access_.handle_transfer);
  }
  return *file_;
}

Result<std::string_view> ValueReader::read_value(const RunCursor& entry) {
  if (!entry.is_location()) {
    return entry.get_payload();
  }
  const auto location = decode_trusted<ValueLocation>(entry.get_payload());
  return get_file(entry, location).read_block(location.block);
}

}  // namespace tandemkv
