#include "archive/objects/s3_credentials.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "common/check.h"
#include "common/file_error.h"
#include "common/keys.h"

namespace tandemkv {

Result<S3Credentials> read_credentials_file(const std::string& path, const std::string& profile) {
  std::ifstream file(path);
  if (!file) {
    return make_file_error("cannot read AWS_SHARED_CREDENTIALS_FILE", path);
  }
  const auto strip_spaces = [](std::string text) {
    absl::StripAsciiWhitespace(&text);
    return text;
  };
  std::map<std::string, std::string> values;
  bool is_in_profile = false;
  for (std::string line; std::getline(file, line);) {
    line = strip_spaces(line);
    if (line.starts_with('[')) {
      is_in_profile = line == '[' + profile + ']';
    } else if (const std::size_t index = line.find('=');
               is_in_profile && index != std::string::npos) {
      values[strip_spaces(line.substr(0, index))] = strip_spaces(line.substr(index + 1));
    }
  }
  S3Credentials credentials{values["aws_access_key_id"], values["aws_secret_access_key"],
                            values["aws_session_token"]};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty() ||
      !std::ranges::all_of(
          credentials.access_key_id + credentials.secret_access_key + credentials.session_token,
          absl::ascii_isgraph)) {
    return make_error(ErrorCode::Unavailable,
                      "profile {} of {} lacks a printable aws_access_key_id, aws_secret_access_key "
                      "or aws_session_token",
                      quote_bytes(profile), path);
  }
  return credentials;
}

}  // namespace tandemkv
