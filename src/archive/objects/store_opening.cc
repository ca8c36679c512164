#include "archive/objects/store_opening.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

#include "archive/objects/directory_store.h"
#include "archive/objects/s3_store.h"
#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

// No message has the value of a variable, since that can be a secret.
Result<S3Options> read_s3_options() {
  S3Options options;
  for (const auto& [name, value] : {std::pair{"AWS_CA_BUNDLE", &options.ca_bundle_path},
                                    {"AWS_SHARED_CREDENTIALS_FILE", &options.credentials_path},
                                    {"AWS_PROFILE", &options.profile}}) {
    if (const char* const text = std::getenv(name); text != nullptr && *text != '\0') {
      *value = text;
    }
  }
  // As in Amazon's programs, the variables take precedence.
  if (const char* const key = std::getenv("AWS_ACCESS_KEY_ID"); key != nullptr && *key != '\0') {
    options.credentials_path.clear();
  }
  for (const auto& [name, value] :
       {std::pair{"AWS_ENDPOINT_URL", &options.endpoint_url},
        {"AWS_REGION", &options.region},
        {"AWS_ACCESS_KEY_ID", &options.credentials.access_key_id},
        {"AWS_SECRET_ACCESS_KEY", &options.credentials.secret_access_key},
        {"AWS_SESSION_TOKEN", &options.credentials.session_token}}) {
    const char* const text = std::getenv(name);
    *value = text != nullptr ? text : "";
    const bool is_required =
        value == &options.endpoint_url || value == &options.region ||
        (options.credentials_path.empty() && value != &options.credentials.session_token);
    if (value->empty() && is_required) {
      return make_error(ErrorCode::InvalidArgument,
                        "an s3:// URL needs the environment variable {}", name);
    }
    if (!std::ranges::all_of(*value, absl::ascii_isgraph)) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} has a space, a line ending or another unprintable character", name);
    }
  }
  std::string& endpoint = options.endpoint_url;
  if (endpoint.ends_with('/')) {
    endpoint.pop_back();
  }
  if (!(endpoint.starts_with("http://") || endpoint.starts_with("https://")) ||
      endpoint.find_first_of("/?#@", endpoint.find("//") + 2) != std::string::npos) {
    return Status{ErrorCode::InvalidArgument,
                  "AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]"};
  }
  return options;
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(std::string_view location) {
  location.remove_suffix(location.ends_with('/') ? 1 : 0);
  if (Status status = check_object_name(location); !status.is_ok()) {
    return status;
  }
  Result<S3Options> options = read_s3_options();
  if (!options.is_ok()) {
    return options.get_status();
  }
  const std::string_view bucket = location.substr(0, location.find('/'));
  const std::string_view prefix = location.substr(std::min(bucket.size() + 1, location.size()));
  return {std::make_unique<S3Store>(std::move(*options), std::string(bucket), std::string(prefix))};
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url) {
  if (url.starts_with("file:///")) {
    return {std::make_unique<DirectoryStore>(url.substr(url.find("//") + 2))};
  }
  if (url.starts_with("s3://")) {
    return open_s3_store(url.substr(url.find("//") + 2));
  }
  return make_error(ErrorCode::InvalidArgument,
                    "the URL {} must be file:///PATH or s3://BUCKET/PREFIX", quote_bytes(url));
}

}  // namespace tandemkv
