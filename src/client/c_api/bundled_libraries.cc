// The parts of libtandemkv.so's dependencies that Debian has in no archive that a shared library
// can link. The headers of fmt, spdlog and toml++ hold their whole implementation.

#include <absl/container/internal/raw_hash_set.h>
#include <fmt/format-inl.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>
// These need the declarations above.
#include <spdlog/async_logger-inl.h>
#include <spdlog/common-inl.h>
#include <spdlog/details/backtracer-inl.h>
#include <spdlog/details/log_msg-inl.h>
#include <spdlog/details/log_msg_buffer-inl.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/details/os-inl.h>
#include <spdlog/details/periodic_worker-inl.h>
#include <spdlog/details/registry-inl.h>
#include <spdlog/details/thread_pool-inl.h>
#include <spdlog/logger-inl.h>
#include <spdlog/pattern_formatter-inl.h>
#include <spdlog/sinks/ansicolor_sink-inl.h>
#include <spdlog/sinks/base_sink-inl.h>
#include <spdlog/sinks/sink-inl.h>
#include <spdlog/spdlog-inl.h>

#define TOML_IMPLEMENTATION
#include <toml++/toml.h>

#include <algorithm>
#include <cstdlib>

template class spdlog::sinks::base_sink<spdlog::details::null_mutex>;

namespace fmt::detail {

template auto dragonbox::to_decimal(float) noexcept -> dragonbox::decimal_fp<float>;
template auto dragonbox::to_decimal(double) noexcept -> dragonbox::decimal_fp<double>;
template auto locale_ref::get<std::locale>() const -> std::locale;
template auto thousands_sep_impl(locale_ref) -> thousands_sep_result<char>;
template auto decimal_point_impl(locale_ref) -> char;

}  // namespace fmt::detail

// The archive of Abseil's hash table is not position-independent. Its header specifies these four.
namespace absl {
ABSL_NAMESPACE_BEGIN
namespace container_internal {

alignas(16) const ctrl_t kEmptyGroup[16] = {
    ctrl_t::kSentinel, ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty,
    ctrl_t::kEmpty,    ctrl_t::kEmpty, ctrl_t::kEmpty, ctrl_t::kEmpty};

template FindInfo find_first_non_full(const ctrl_t*, size_t, size_t);

// NOLINTNEXTLINE(readability-identifier-naming)
void ConvertDeletedToEmptyAndFullToDeleted(ctrl_t* ctrl, size_t capacity) {
  std::transform(ctrl, ctrl + capacity, ctrl,
                 [](ctrl_t state) { return IsFull(state) ? ctrl_t::kDeleted : ctrl_t::kEmpty; });
  // The first control bytes are repeated after the sentinel.
  std::copy_n(ctrl, std::min(capacity, NumClonedBytes()), ctrl + capacity + 1);
}

// NOLINTNEXTLINE(readability-identifier-naming)
void HashTableSizeOverflow() { std::abort(); }

}  // namespace container_internal
ABSL_NAMESPACE_END
}  // namespace absl
