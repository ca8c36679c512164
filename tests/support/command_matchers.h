#pragma once

#include <gmock/gmock.h>

#include <ostream>
#include <string>

#include "tests/support/process.h"

namespace tandemkv {

inline void PrintTo(const ProgramResult& result, std::ostream* stream) {
  *stream << "exit status " << result.exit_status << '\n' << result.output << result.error_output;
}

inline auto succeeds_with(const std::string& text) {
  return testing::AllOf(testing::Field(&ProgramResult::exit_status, 0),
                        testing::Field(&ProgramResult::output, testing::HasSubstr(text)));
}

inline auto fails_with(const std::string& text) {
  return testing::AllOf(testing::Field(&ProgramResult::exit_status, 1),
                        testing::Field(&ProgramResult::error_output, testing::HasSubstr(text)));
}

}  // namespace tandemkv
