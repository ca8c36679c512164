#pragma once

#include <memory>
#include <string>
#include <vector>

#include "archive/objects/object_store.h"
#include "archive/objects/s3_credentials.h"

namespace tandemkv {

struct S3Options {
  std::string endpoint_url;  // http://HOST[:PORT] or https://HOST[:PORT].
  std::string region;
  S3Credentials credentials;
  // Unless empty, each request reads the credentials from there, so a process outlives a token.
  std::string credentials_path;
  std::string profile = "default";
  std::string ca_bundle_path;  // Empty for the system's certificate authorities.
};

// The objects below a prefix in a bucket of an S3-compatible server. It contacts only the endpoint,
// or the proxy that libcurl's environment variables name, and follows no redirect.
class S3Store final : public ObjectStore {
 public:
  // Precondition: bucket and prefix, unless that is empty, pass check_object_name.
  S3Store(S3Options options, std::string bucket, const std::string& prefix);

  [[nodiscard]] bool has_kept_deleted_object() const override { return has_kept_deleted_object_; }

 private:
  struct HttpRequest {
    const char* method = "GET";
    std::string_view name;  // Of an object. Empty for the bucket.
    std::string query;      // Sorted and percent-encoded, since libcurl 7 signs it as it is.
    std::vector<std::string> headers;
    std::optional<std::string_view> body;
  };
  struct HttpReply {
    long status = 0;
    std::string body;
    bool is_delete_marker = false;
  };

  Result<bool> execute_creation(std::string_view name, std::string_view bytes) override;
  Result<std::optional<std::string>> execute_read(std::string_view name,
                                                  std::optional<ObjectRange> range) override;
  Result<DirectoryListing> execute_listing(std::string_view name) override;
  Status execute_deletion(std::string_view name) override;

  // Returns an error only if no whole reply has arrived.
  Result<HttpReply> send_request(HttpRequest request);
  [[nodiscard]] std::string encode_parameter(std::string_view value) const;
  [[nodiscard]] std::string format_url(std::string_view name) const;
  [[nodiscard]] Status make_reply_error(std::string_view action, std::string_view name,
                                        const HttpReply& reply) const;
  static bool is_object_absent(const HttpReply& reply);

  const S3Options options_;
  const std::string bucket_;
  const std::string prefix_;                             // Empty, or it ends with '/'.
  const std::unique_ptr<void, void (*)(void*)> handle_;  // It keeps the connection open.
  bool has_kept_deleted_object_ = false;
};

}  // namespace tandemkv
