#include "store/posix/table_index.h"

#include <algorithm>
#include <cstring>

#include "wire/codec.h"

namespace tandemkv {
namespace {

// A Bloom filter in which each record has its bits in one word.
using FilterWord = std::uint64_t;
constexpr std::size_t records_per_word = 5;
constexpr int bits_per_record = 5;
constexpr std::size_t cache_entry_bytes = 192;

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

void finish_index_block(std::span<const std::uint64_t> record_hashes, ByteBuffer& block) {
  std::vector<FilterWord> words(record_hashes.size() / records_per_word + 1);
  for (const std::uint64_t hash : record_hashes) {
    words[get_word_index(hash, words.size())] |= get_filter_bits(hash);
  }
  block.append_bytes({reinterpret_cast<const char*>(words.data()), std::span(words).size_bytes()});
  Encoder(block).visit_fixed(words.size());
}

IndexBlock::IndexBlock(std::string_view contents) : contents_(contents) {
  std::string_view input = contents_;
  std::uint64_t word_count = 0;
  Decoder(input.substr(input.size() - sizeof word_count)).visit_fixed(word_count);
  input.remove_suffix(sizeof word_count);
  filter_ = input.substr(input.size() - word_count * sizeof(FilterWord));
  input.remove_suffix(filter_.size());
  for (Decoder decoder(input); !decoder.is_at_end();) {
    decoder(entries_.emplace_back());
    CHECK_INVARIANT(decoder.is_ok(), "entry {} of an index block is malformed", entries_.size());
  }
}

std::size_t IndexBlock::find_entry(std::string_view key) const {
  return std::ranges::lower_bound(entries_, key, {}, &IndexEntry::last_key) - entries_.begin();
}

bool IndexBlock::may_have_record(std::uint64_t record_hash) const {
  FilterWord word = 0;
  std::memcpy(&word,
              &filter_[sizeof word * get_word_index(record_hash, filter_.size() / sizeof word)],
              sizeof word);
  return (~word & get_filter_bits(record_hash)) == 0;
}

std::size_t IndexBlock::get_memory_bytes() const {
  return cache_entry_bytes + contents_.size() + entries_.capacity() * sizeof(IndexEntry);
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

}  // namespace tandemkv
