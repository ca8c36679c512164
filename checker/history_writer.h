#pragma once

#include <string>
#include <string_view>

#include "checker/history.h"

namespace tandemkv::checker {

inline constexpr int history_format_version = 1;

// Returns the first line of a history file, with its newline.
std::string format_header(const HistoryHeader& header);
// Returns one line per event of history. A file is a header and any number of such batches.
std::string format_events(const History& history);

}  // namespace tandemkv::checker
