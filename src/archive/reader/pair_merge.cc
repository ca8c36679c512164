#include "archive/reader/pair_merge.h"

namespace tandemkv {
namespace {

// It must not move, since pair points into block.
struct PairCursor {
  // Afterwards pair.key is empty if the source has ended.
  Status read_pair() {
    if (decoder.is_at_end()) {
      Result<std::string> next_block = source();
      if (!next_block.is_ok()) {
        return next_block.get_status();
      }
      block = std::move(*next_block);
      decoder = Decoder(block);
    }
    decoder(pair);
    return {};
  }

  PairSource source;
  std::string block;
  Decoder decoder{std::string_view()};
  StorePair pair;
};

}  // namespace

// The first source, a base, has most keys. So it passes them in a loop with one comparison each.
Status merge_pairs(std::vector<PairSource> sources, const KeyRange& range,
                   const PairHandler& handle_pair) {
  std::vector<PairCursor> cursors(sources.size());
  std::vector<PairCursor*> heap;
  // Of equal keys, that of the last source is at the top.
  const auto is_later = [](const PairCursor* left, const PairCursor* right) {
    const int order = left->pair.key.compare(right->pair.key);
    return order != 0 ? order > 0 : left < right;
  };
  const auto insert_cursor = [&](PairCursor& cursor) {
    if (!cursor.pair.key.empty() && cursor.pair.key < range.end) {
      heap.push_back(&cursor);
      std::ranges::push_heap(heap, is_later);
    }
  };
  const auto remove_top = [&]() -> PairCursor& {
    PairCursor& cursor = *heap.front();
    std::ranges::pop_heap(heap, is_later);
    heap.pop_back();
    return cursor;
  };
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    PairCursor& cursor = cursors[index];
    cursor.source = std::move(sources[index]);
    do {
      if (Status status = cursor.read_pair(); !status.is_ok()) {
        return status;
      }
    } while (!cursor.pair.key.empty() && cursor.pair.key < range.begin);
    insert_cursor(cursor);
  }
  while (!heap.empty()) {
    PairCursor& cursor = remove_top();
    while (!heap.empty() && heap.front()->pair.key == cursor.pair.key) {
      PairCursor& earlier = remove_top();
      if (Status status = earlier.read_pair(); !status.is_ok()) {
        return status;
      }
      insert_cursor(earlier);
    }
    const std::string_view limit =
        heap.empty() ? std::string_view(range.end) : heap.front()->pair.key;
    do {
      Status status = handle_pair(cursor.pair);
      if (!status.is_ok() || !(status = cursor.read_pair()).is_ok()) {
        return status;
      }
    } while (!cursor.pair.key.empty() && cursor.pair.key < limit);
    insert_cursor(cursor);
  }
  return {};
}

}  // namespace tandemkv
