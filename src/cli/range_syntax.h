#pragma once

#include <string>
#include <string_view>

#include "tandemkv/range.h"
#include "tandemkv/status.h"

namespace tandemkv {

struct ScoreArgument {
  double score = 0;
  unsigned flags = 0;
};

// A number, and after commas any of if-absent, if-present, if-greater and if-less.
Result<ScoreArgument> parse_score_argument(std::string_view text);

// "all", or terms between commas: descending, limit=N, offset=N, cursor=HEX, and UNIT=MIN..MAX. The
// unit is index, score, name or sequence. A bound may be empty, and '(' before it excludes it.
Result<Range> parse_range(std::string_view text);
// Returns the term of a range.
std::string format_cursor(std::string_view cursor);

}  // namespace tandemkv
