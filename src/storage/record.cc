#include "storage/record.h"

#include <algorithm>

namespace tandemkv {
namespace {

constexpr std::size_t prefix_bytes = sizeof(std::uint64_t);

std::uint64_t get_name_prefix(std::string_view name) {
  std::uint64_t prefix = 0;
  for (std::size_t index = 0; index < std::min(name.size(), prefix_bytes); ++index) {
    prefix |= std::uint64_t{static_cast<std::uint8_t>(name[index])} << (56 - 8 * index);
  }
  return prefix;
}

// Allocations are rounded up, so that a value of similar size is overwritten in place.
std::size_t get_allocation_size(std::size_t size) { return (size + 15) & ~std::size_t{15}; }

std::unique_ptr<char[]> allocate_bytes(std::string_view name, std::size_t value_size) {
  auto bytes =
      std::make_unique_for_overwrite<char[]>(get_allocation_size(name.size() + value_size));
  std::copy(name.begin(), name.end(), bytes.get());
  return bytes;
}

}  // namespace

Cell::Cell(std::string_view name, std::string_view value)
    : name_prefix_(get_name_prefix(name)),
      bytes_(allocate_bytes(name, value.size())),
      value_size_(static_cast<std::uint32_t>(value.size())),
      name_size_(static_cast<std::uint16_t>(name.size())) {
  std::copy(value.begin(), value.end(), bytes_.get() + name_size_);
}

void Cell::set_value(std::string_view value) {
  if (get_allocation_size(name_size_ + value.size()) !=
      get_allocation_size(name_size_ + value_size_)) {
    bytes_ = allocate_bytes(get_name(), value.size());
  }
  value_size_ = static_cast<std::uint32_t>(value.size());
  std::copy(value.begin(), value.end(), bytes_.get() + name_size_);
}

std::size_t Record::find_lower_bound(std::string_view name) const {
  const std::uint64_t prefix = get_name_prefix(name);
  const auto cell = std::partition_point(cells.begin(), cells.end(), [&](const Cell& candidate) {
    return candidate.name_prefix_ != prefix ? candidate.name_prefix_ < prefix
                                            : candidate.get_name() < name;
  });
  return static_cast<std::size_t>(cell - cells.begin());
}

bool Record::has_cell_at(std::size_t index, std::string_view name) const {
  return index < cells.size() && cells[index].name_size_ == name.size() &&
         cells[index].name_prefix_ == get_name_prefix(name) &&
         (name.size() <= prefix_bytes || cells[index].get_name() == name);
}

const Cell* Record::find_cell(std::string_view name) const {
  const std::size_t index = name == deadline_cell_name ? 0 : find_lower_bound(name);
  return has_cell_at(index, name) ? &cells[index] : nullptr;
}

}  // namespace tandemkv
