#include "storage/record.h"

#include <limits>

namespace tandemkv {
namespace {

constexpr std::size_t capacity_unit_bytes = 16;

}  // namespace

Cell::Cell(std::string_view name, std::string_view value)
    : name_prefix_(name), name_size_(static_cast<std::uint16_t>(name.size())) {
  allocate_bytes(name, value.size());
  set_value(value);
}

void Cell::allocate_bytes(std::string_view name, std::size_t value_size) {
  const std::size_t unit_count = (name.size() + value_size) / capacity_unit_bytes + 1;
  auto bytes = std::make_unique_for_overwrite<char[]>(unit_count * capacity_unit_bytes);
  std::copy(name.begin(), name.end(), bytes.get());
  bytes_ = std::move(bytes);
  value_size_ = static_cast<std::uint32_t>(value_size);
  capacity_units_ = unit_count <= std::numeric_limits<std::uint8_t>::max() ? unit_count : 0;
}

// A value of similar size is overwritten in place, since a new block would be another cache miss.
void Cell::set_value(std::string_view value) {
  const std::size_t size = name_size_ + value.size();
  const std::size_t capacity = capacity_units_ * capacity_unit_bytes;
  if (value.size() != value_size_ && (size > capacity || 2 * size + 64 < capacity)) {
    allocate_bytes(get_name(), value.size());
  }
  value_size_ = static_cast<std::uint32_t>(value.size());
  std::copy(value.begin(), value.end(), bytes_.get() + name_size_);
}

std::size_t Record::find_lower_bound(std::string_view name, bool& is_equal) const {
  const NamePrefix prefix(name);
  std::size_t index = std::min(prefix.guess_index(), cells.size() - 1);
  is_equal = cells.size() > small_cell_count && cells[index].has_name(name, prefix);
  if (!is_equal) {
    const auto is_before = [&](const Cell& cell) { return cell.is_before(name, prefix); };
    index = static_cast<std::size_t>(std::partition_point(cells.begin(), cells.end(), is_before) -
                                     cells.begin());
    is_equal = index < cells.size() && cells[index].has_name(name, prefix);
  }
  return index;
}

const Cell* Record::find_cell(std::string_view name) const {
  bool is_equal = false;
  const std::size_t index = find_lower_bound(name, is_equal);
  return is_equal ? &cells[index] : nullptr;
}

}  // namespace tandemkv
