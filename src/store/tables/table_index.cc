#include "store/tables/table_index.h"

#include <algorithm>
#include <cstring>

#include "wire/codec.h"

namespace tandemkv {
namespace {

// A Bloom filter in which each record has its bits in one word.
using FilterWord = std::uint64_t;
constexpr std::size_t records_per_word = 5;
constexpr int bits_per_record = 5;
constexpr std::size_t cache_entry_bytes = 224;

FilterWord get_filter_bits(std::uint64_t hash) {
  FilterWord bits = 0;
  for (int index = 0; index < bits_per_record; ++index) {
    bits |= FilterWord{1} << (hash >> 6 * index & 63);
  }
  return bits;
}

std::size_t get_word_index(std::uint64_t hash, std::size_t word_count) {
  return (hash >> 32) * word_count >> 32;
}

}  // namespace

// Large records get up to three times the bits, which is still little beside their entries.
void finish_index_block(std::size_t entry_count, std::span<const std::uint64_t> record_hashes,
                        ByteBuffer& block) {
  std::vector<FilterWord> words(record_hashes.size() / records_per_word +
                                std::min(entry_count, record_hashes.size()) / 3 + 1);
  for (const std::uint64_t hash : record_hashes) {
    words[get_word_index(hash, words.size())] |= get_filter_bits(hash);
  }
  block.append_bytes({reinterpret_cast<const char*>(words.data()), std::span(words).size_bytes()});
  Encoder(block).visit_fixed(words.size());
}

IndexBlock::IndexBlock(std::string_view contents) {
  std::uint64_t word_count = 0;
  Decoder(contents.substr(contents.size() - sizeof word_count)).visit_fixed(word_count);
  contents.remove_suffix(sizeof word_count);
  filter_ = contents.substr(contents.size() - word_count * sizeof(FilterWord));
  contents.remove_suffix(filter_.size());
  ByteBuffer entries;
  entries.reserve_tail(contents.size());
  IndexEntry previous;
  for (Decoder decoder(contents); !decoder.is_at_end();) {
    IndexEntry entry;
    decoder(entry);
    CHECK_INVARIANT(decoder.is_ok(), "the index entry after {} is malformed",
                    quote_bytes(previous.last_key));
    const std::size_t shared_bytes = count_shared_bytes(previous.last_key, entry.last_key);
    BlockHandle block = entry.block;
    block.offset -= previous.block.offset + previous.block.byte_count;
    encode_fields(entries, shared_bytes, entry.last_key.substr(shared_bytes), block);
    previous = entry;
  }
  entries_ = entries.get_view();
}

bool IndexBlock::may_have_record(std::uint64_t record_hash) const {
  FilterWord word = 0;
  std::memcpy(&word,
              &filter_[sizeof word * get_word_index(record_hash, filter_.size() / sizeof word)],
              sizeof word);
  return (~word & get_filter_bits(record_hash)) == 0;
}

std::size_t IndexBlock::get_memory_bytes() const {
  return cache_entry_bytes + entries_.size() + filter_.size();
}

bool IndexCursor::advance_entry() {
  if (remaining_entries_.empty()) {
    return false;
  }
  const std::uint64_t previous_end = block_.offset + block_.byte_count;
  Decoder decoder(remaining_entries_);
  std::size_t shared_bytes = 0;
  std::string_view suffix;
  decoder(shared_bytes, suffix, block_);
  block_.offset += previous_end;
  last_key_.resize(shared_bytes);
  last_key_ += suffix;
  remaining_entries_ = decoder.get_remainder();
  return true;
}

bool IndexCursor::seek_entry(std::string_view key) {
  while (advance_entry()) {
    if (last_key_ >= key) {
      return true;
    }
  }
  return false;
}

std::shared_ptr<const IndexBlock> IndexCache::find_block(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(key);
  if (position == positions_.end()) {
    return nullptr;
  }
  use_order_.splice(use_order_.end(), use_order_, position->second);
  return position->second->second;
}

void IndexCache::add_block(const Key& key, std::shared_ptr<const IndexBlock> block) {
  const std::lock_guard lock(mutex_);
  if (const auto [position, is_new] = positions_.try_emplace(key); is_new) {
    used_bytes_ += block->get_memory_bytes();
    position->second = use_order_.emplace(use_order_.end(), key, std::move(block));
  }
  for (; used_bytes_ > max_bytes_; use_order_.pop_front()) {
    used_bytes_ -= use_order_.front().second->get_memory_bytes();
    positions_.erase(use_order_.front().first);
  }
}

void IndexCache::erase_file(FileNumber file) {
  const std::lock_guard lock(mutex_);
  for (auto position = positions_.lower_bound({file, 0});
       position != positions_.end() && position->first.first == file;
       position = positions_.erase(position)) {
    used_bytes_ -= position->second->second->get_memory_bytes();
    use_order_.erase(position->second);
  }
}

bool IndexCache::is_nearly_full() {
  const std::lock_guard lock(mutex_);
  return used_bytes_ > max_bytes_ / 8 * 7;
}

}  // namespace tandemkv
