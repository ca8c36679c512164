#pragma once

#include <cstddef>

#include "tandemkv/request.h"

namespace tandemkv {

// What the evaluation of one request on one shard may visit or remove. Only tests change these.
struct EvaluationLimits {
  std::size_t removed_item_count = max_removed_item_count;
  std::size_t removed_item_bytes = max_request_bytes;  // Of their cell names.
  std::size_t scanned_field_count = max_scanned_field_count;
  // Deleted fields stay in the cache until a checkpoint, and prefix operations pass over them.
  std::size_t absent_field_count = 8 * max_scanned_field_count;
  std::size_t replaced_cell_count = max_deleted_cell_count;  // Of deleted records that it reuses.
};

inline constexpr EvaluationLimits default_evaluation_limits;

}  // namespace tandemkv
