#include "server/heap_reserve.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <set>

#include "common/yield_point.h"

#ifdef TANDEMKV_USES_MIMALLOC
#include <mimalloc.h>
#endif

namespace tandemkv {
namespace {

constexpr std::size_t min_used_bytes = 8 * mebibyte;
constexpr std::size_t spare_bytes = 64 * mebibyte;
// mimalloc takes regions in segments of this size, and at most 64 regions.
constexpr std::size_t segment_bytes = 32 * mebibyte;
// Each of a node's 15 or so threads may take a segment, which a smaller node cannot afford.
constexpr std::size_t min_memory_bytes = 3072 * mebibyte;
constexpr std::size_t max_reserve_bytes = 128 * 1024 * mebibyte;

// The allocator never returns such a region to the kernel. After a failure it maps memory itself.
void add_region([[maybe_unused]] std::size_t byte_count) {
#ifdef TANDEMKV_USES_MIMALLOC
  std::size_t mapped_bytes = byte_count + segment_bytes;
  void* region =
      ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (region == MAP_FAILED) {
    return;
  }
  std::align(segment_bytes, byte_count, region, mapped_bytes);
  ::madvise(region, byte_count, MADV_HUGEPAGE);
  // One write per page, since MADV_POPULATE_WRITE would block the loop's own mmap calls.
  for (std::size_t offset = 0; offset < byte_count; offset += 4 * kibibyte) {
    yield_for_bytes(4 * kibibyte);
    static_cast<volatile char*>(region)[offset] = 0;
  }
  mi_manage_os_memory(region, byte_count, /*is_committed=*/true, /*is_large=*/true,
                      /*is_zero=*/true, /*numa_node=*/-1);
#endif
}

// Returns the segments in which the calling thread has small blocks.
std::set<char*> list_own_segments() {
  std::set<char*> segments;
#ifdef TANDEMKV_USES_MIMALLOC
  mi_heap_visit_blocks(
      mi_heap_get_default(), /*visit_all_blocks=*/false,
      [](const mi_heap_t*, const mi_heap_area_t* area, void*, std::size_t, void* context) {
        if (char* const blocks = static_cast<char*>(area->blocks); area->block_size < mebibyte) {
          static_cast<std::set<char*>*>(context)->insert(
              blocks - reinterpret_cast<std::uintptr_t>(blocks) % segment_bytes);
        }
        return true;
      },
      &segments);
#endif
  return segments;
}

// A node allocates its replicas and connections, which every request uses, before its first region.
// MADV_COLLAPSE needs Linux 6.1. Where it fails, khugepaged does the same more slowly.
void move_to_huge_pages(char* segment) {
  ::madvise(segment, segment_bytes, MADV_HUGEPAGE);
  ::madvise(segment, segment_bytes, MADV_COLLAPSE);
}

// By default, freed memory returns to the kernel after 25 ms, and the page faults of its next use
// are most of the stall of a large request. This costs up to 130 MiB
// (journal/network/fair-queue.md).
void retain_freed_memory() {
#ifdef TANDEMKV_USES_MIMALLOC
  constexpr long decommit_delay_ms = 20'000;
#if MI_MALLOC_VERSION < 212
  mi_option_set(mi_option_decommit_delay, decommit_delay_ms);
#else
  mi_option_set(mi_option_purge_delay, decommit_delay_ms);
#endif
#endif
}

}  // namespace

HeapReserve::HeapReserve(EventLoop& loop, const Settings& settings)
    : max_bytes_(settings.memory_bytes < min_memory_bytes
                     ? 0
                     : std::min((settings.cache_bytes + settings.retained_log_bytes) / 4 * 5,
                                max_reserve_bytes)),
      worker_(loop, "heap-reserve", 1, ThreadPriority::Background) {
  if (max_bytes_ > 0) {
    retain_freed_memory();
  }
}

void HeapReserve::follow_usage(std::size_t used_bytes) {
  const std::size_t target_bytes = std::min(used_bytes / 4 * 5 + spare_bytes, max_bytes_);
  // The regions grow just fast enough for 64 of them to reach max_bytes_.
  const std::size_t growth_divisor = max_bytes_ <= max_reserve_bytes / 16 ? 16 : 8;
  const std::size_t region_bytes =
      (reserved_bytes_ / growth_divisor / segment_bytes + 1) * segment_bytes;
  if (used_bytes >= min_used_bytes && reserved_bytes_ + region_bytes <= target_bytes) {
    if (reserved_bytes_ == 0) {
      worker_.submit_job(
          [segments = list_own_segments()] { std::ranges::for_each(segments, move_to_huge_pages); },
          [] {});
    }
    reserved_bytes_ += region_bytes;
    worker_.submit_job([region_bytes] { add_region(region_bytes); }, [] {});
  }
}

}  // namespace tandemkv
