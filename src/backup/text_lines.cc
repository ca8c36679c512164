#include "backup/text_lines.h"

#include <iconv.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <string>
#include <utility>

#include "backup/output_file.h"
#include "common/check.h"
#include "common/file_error.h"

namespace tandemkv {
namespace {

constexpr std::size_t chunk_bytes = 65536;
constexpr std::string_view utf8_mark = "\xEF\xBB\xBF";

// Removes from input all that precedes an incomplete or invalid character, and returns it as UTF-8.
std::string convert_text(iconv_t converter, std::string& input) {
  std::string output(2 * input.size(), '\0');
  char* next_input = input.data();
  char* next_output = output.data();
  std::size_t input_size = input.size();
  std::size_t output_size = output.size();
  ::iconv(converter, &next_input, &input_size, &next_output, &output_size);
  input.erase(0, input.size() - input_size);
  output.resize(output.size() - output_size);
  return output;
}

}  // namespace

Status read_lines(const std::filesystem::path& path,
                  const std::function<Status(std::uint64_t, std::string_view)>& handle_line) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      path == standard_stream_path ? stdin : std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) {
    return make_file_error("cannot open", path);
  }
  std::unique_ptr<void, int (*)(iconv_t)> converter(nullptr, ::iconv_close);
  std::uint64_t line_number = 1;
  std::string line;
  const auto finish_line = [&] {
    // The concatenation of files has a mark at the start of each.
    line.erase(0, line.starts_with(utf8_mark) ? utf8_mark.size() : 0);
    const bool is_blank = line.find_first_not_of(" \t") == std::string::npos;
    Status status = is_blank ? Status() : handle_line(line_number, line);
    line.clear();
    ++line_number;
    return status;
  };
  std::string input;
  char last_line_end = '\n';
  for (bool is_first_chunk = true; std::feof(file.get()) == 0 && input.size() < chunk_bytes;
       is_first_chunk = false) {
    const std::size_t size = input.size();
    input.resize(size + chunk_bytes);
    input.resize(size + std::fread(input.data() + size, 1, chunk_bytes, file.get()));
    if (std::ferror(file.get()) != 0) {
      return make_file_error("cannot read", path);
    }
    if (is_first_chunk && (input.starts_with("\xFF\xFE") || input.starts_with("\xFE\xFF"))) {
      iconv_t descriptor = ::iconv_open("UTF-8", "UTF-16");
      if (reinterpret_cast<std::intptr_t>(descriptor) == -1) {
        return make_file_error("cannot convert the UTF-16 of", path);
      }
      converter.reset(descriptor);
    }
    const std::string text =
        converter ? convert_text(converter.get(), input) : std::exchange(input, {});
    for (auto start = text.begin(), end = start; end != text.end(); start = ++end) {
      end = std::find_if(start, text.end(), [](char byte) { return byte == '\n' || byte == '\r'; });
      line.append(start, end);
      if (end == text.end()) {
        break;
      }
      const bool ends_crlf = std::exchange(last_line_end, *end) == '\r' && *end == '\n';
      if (Status status = ends_crlf && line.empty() ? Status() : finish_line(); !status.is_ok()) {
        return status;
      }
    }
  }
  return input.empty()
             ? finish_line()
             : make_error(ErrorCode::InvalidArgument, "line {}: invalid UTF-16", line_number);
}

}  // namespace tandemkv
