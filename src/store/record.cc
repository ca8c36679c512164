#include "store/record.h"

#include <iterator>
#include <limits>

#include "common/size_classes.h"

namespace tandemkv {

Cell::Cell(std::string_view name, std::string_view value) {
  name.copy(name_start_.data(), name_start_.size());
  if (name.size() > name_start_.size()) {
    replace_block(name, value.size());
    value_size_ = static_cast<std::uint32_t>(value.size());
  }
  name_size_ = static_cast<std::uint16_t>(name.size());
  set_value(value);
}

void Cell::replace_block(std::string_view long_name, std::size_t value_size) {
  const std::size_t size = long_name.size() + value_size;
  const std::size_t unit_count = get_size_class(size).byte_count / capacity_unit_bytes;
  const bool is_small = unit_count <= std::numeric_limits<std::uint8_t>::max();
  char* const block =
      std::allocator<char>().allocate(is_small ? unit_count * capacity_unit_bytes : size);
  long_name.copy(block, long_name.size());
  free_block();
  storage_.block = block;
  capacity_units_ = is_small ? unit_count : 0;
}

// A value of similar size is overwritten in place, since a new block would be another cache miss.
void Cell::set_value(std::string_view value) {
  const std::size_t size = get_value_offset() + value.size();
  if (size <= max_short_value_bytes) {
    free_block();
    storage_.short_value = {};
  } else if (value.size() != value_size_ &&
             (!has_block() || capacity_units_ == 0 || size > get_capacity() ||
              2 * size + 64 < get_capacity())) {
    replace_block(get_name().substr(0, get_value_offset()), value.size());
  }
  value_size_ = static_cast<std::uint32_t>(value.size());
  value.copy(has_block() ? storage_.block + get_value_offset() : storage_.short_value.data(),
             value.size());
}

CellList::Location CellList::find_lower_bound(std::string_view name) const {
  const NamePrefix prefix(name);
  const auto is_before = [&](const Cell& cell) { return cell.is_before(name, prefix); };
  std::size_t chunk_index = 0;
  if (later_chunks_ && is_before(first_chunk_.back())) [[unlikely]] {
    // The last chunk also takes the names that follow all cells.
    LaterChunks& chunks = *later_chunks_;
    const auto is_chunk_before = [&](const Chunk& chunk) { return is_before(chunk.back()); };
    auto begin = chunks.begin();
    auto end = chunks.end() - 1;
    const auto hint =
        begin + static_cast<std::ptrdiff_t>(std::min(chunks.last_found_index, chunks.size() - 1));
    if (hint == begin || is_chunk_before(hint[-1])) {
      begin = hint;
      end = hint != end && !is_chunk_before(hint[1]) ? hint + 1 : end;
    }
    chunks.last_found_index = static_cast<std::size_t>(
        std::partition_point(begin, end, is_chunk_before) - chunks.begin());
    chunk_index = chunks.last_found_index + 1;
  }
  const Chunk& cells = get_chunk(chunk_index);
  const auto index =
      static_cast<std::size_t>(std::ranges::partition_point(cells, is_before) - cells.begin());
  const bool is_equal = index < cells.size() && cells[index].has_name(name, prefix);
  if (is_equal && chunk_index == 0 && cells.size() > small_cell_count && !prefix.is_element()) {
    hints_.add_recent_index(prefix.get_fingerprint(), static_cast<std::uint16_t>(index));
  }
  return {chunk_index, index, is_equal};
}

const Cell* CellList::find_cell(std::string_view name) const {
  const NamePrefix prefix(name);
  if (const Cell* const cell = guess_cell(prefix);
      cell != nullptr && cell->has_name(name, prefix)) {
    return cell;
  }
  const Location location = find_lower_bound(name);
  return location.is_equal ? &get_chunk(location.chunk)[location.index] : nullptr;
}

const Cell* CellList::find_previous_cell(std::string_view name) const {
  const Location location = find_lower_bound(name);
  if (location.index > 0) {
    return &get_chunk(location.chunk)[location.index - 1];
  }
  return location.chunk > 0 ? &get_chunk(location.chunk - 1).back() : nullptr;
}

std::pair<Cell&, bool> CellList::insert_cell(std::string_view name, std::string_view value) {
  const NamePrefix prefix(name);
  if (const Cell* const cell = guess_cell(prefix);
      cell != nullptr && cell->has_name(name, prefix)) {
    return {first_chunk_.begin()[cell - first_chunk_.data()], false};
  }
  const Location location = find_lower_bound(name);
  Chunk& chunk = get_chunk(location.chunk);
  if (location.is_equal) {
    return {chunk[location.index], false};
  }
  if (chunk.size() >= (later_chunks_ ? split_cell_count : max_chunk_cell_count)) {
    split_chunk(location);
    return insert_cell(name, value);
  }
  Cell& cell =
      *chunk.emplace(chunk.begin() + static_cast<std::ptrdiff_t>(location.index), name, value);
  if (location.chunk == 0) {
    update_fingerprints(location.index);
  }
  return {cell, true};
}

void CellList::update_fingerprints(std::size_t first_index) {
  const std::size_t cell_count = first_chunk_.size();
  const std::size_t end_index = cell_count <= small_cell_count ? small_cell_count : 1;
  for (std::size_t index = first_index; index < end_index; ++index) {
    hints_.set_fingerprint(
        index, index < cell_count ? first_chunk_[index].get_prefix().get_fingerprint() : 0);
  }
}

void CellList::split_chunk(Location insertion) {
  const std::size_t index = insertion.chunk;
  Chunk& chunk = get_chunk(index);
  // Ascending names then leave full chunks.
  const auto middle =
      insertion.index == chunk.size() ? chunk.end() - 1 : chunk.begin() + std::ssize(chunk) / 2;
  Chunk second_half(std::make_move_iterator(middle), std::make_move_iterator(chunk.end()));
  chunk.erase(middle, chunk.end());
  chunk.shrink_to_fit();
  if (!later_chunks_) {
    later_chunks_ = std::make_unique<LaterChunks>();
  }
  later_chunks_->insert(later_chunks_->begin() + static_cast<std::ptrdiff_t>(index),
                        std::move(second_half));
}

void CellList::erase_empty_chunks(std::size_t first_index, std::size_t end_index) {
  std::size_t kept_end = first_index;
  for (std::size_t index = first_index; index < end_index; ++index) {
    if (!get_chunk(index).empty()) {
      get_chunk(kept_end++).swap(get_chunk(index));
    }
  }
  // The first chunk always exists, and takes the next cells if it has none.
  if (kept_end == 0 && end_index < get_chunk_count()) {
    first_chunk_.swap(get_chunk(end_index++));
  }
  const auto get_iterator = [&](std::size_t index) {
    return later_chunks_->begin() +
           std::max<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(index) - 1, 0);
  };
  later_chunks_->erase(get_iterator(kept_end), get_iterator(end_index));
  if (later_chunks_->empty()) {
    later_chunks_.reset();
  }
}

CellList::ErasedTail CellList::erase_tail() {
  constexpr std::ptrdiff_t max_erased_count = max_chunk_cell_count / 16;
  Chunk& chunk = later_chunks_->back();
  const auto first_cell = chunk.end() - std::min(std::ssize(chunk), max_erased_count);
  ErasedTail tail{std::string(first_cell->get_name())};
  std::for_each(first_cell, chunk.end(),
                [&](const Cell& cell) { tail.memory_bytes += cell.get_memory_bytes(); });
  chunk.erase(first_cell, chunk.end());
  erase_empty_chunks(get_chunk_count() - 1, get_chunk_count());
  return tail;
}

}  // namespace tandemkv
