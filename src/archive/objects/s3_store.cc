#include "archive/objects/s3_store.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "archive/objects/xml_texts.h"
#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

// For the connection, and for a transfer below min_bytes_per_second.
constexpr long stall_timeout_seconds = 10;
constexpr long min_bytes_per_second = 1024;

// The server compares it with the body, so no changed bytes are stored.
std::string format_sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// A bucket with Object Lock needs it. More servers know it than x-amz-checksum-sha256. Returns
// nothing if OpenSSL's configuration forbids MD5.
std::optional<std::string> make_md5_header(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int byte_count = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), &byte_count, EVP_md5(), nullptr) != 1) {
    return std::nullopt;
  }
  return "Content-MD5: " +
         absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), byte_count});
}

// A reply needs an operator only if it names a wrong setting. Servers and proxies have many others
// that a repeat ends, such as 400 ThrottlingException, 307, and 409 for a concurrent creation.
ErrorCode classify_reply(long status, std::string_view s3_code) {
  constexpr std::array<std::string_view, 8> setting_codes{"AuthorizationHeaderMalformed",
                                                          "IllegalLocationConstraintException",
                                                          "InvalidArgument",
                                                          "InvalidBucketName",
                                                          "InvalidRequest",
                                                          "KeyTooLongError",
                                                          "MethodNotAllowed",
                                                          "NoSuchBucket"};
  if (((status == 401 || status == 403) && s3_code != "RequestTimeTooSkewed") ||
      s3_code == "ExpiredToken" || s3_code == "InvalidToken") {
    return ErrorCode::Unauthorized;
  }
  if (status == 416) {
    return ErrorCode::IoError;  // The object is shorter than the range.
  }
  return status / 100 == 2 || status == 301 || status == 501 ||
                 std::ranges::count(setting_codes, s3_code) != 0
             ? ErrorCode::InvalidArgument
             : ErrorCode::Unavailable;
}

// A result of 0 ends the transfer.
std::size_t append_reply_bytes(char* bytes, std::size_t /*item_bytes*/, std::size_t byte_count,
                               void* context) {
  std::string& body = *static_cast<std::string*>(context);
  if (body.size() + byte_count > max_object_bytes) {
    return 0;
  }
  body.append(bytes, byte_count);
  return byte_count;
}

}  // namespace

S3Store::S3Store(S3Options options, std::string bucket, const std::string& prefix)
    : options_(std::move(options)),
      bucket_(std::move(bucket)),
      prefix_(prefix.empty() ? "" : prefix + '/'),
      handle_(curl_easy_init(), curl_easy_cleanup) {
  CHECK_INVARIANT(handle_ != nullptr, "cannot initialize libcurl for bucket={}", bucket_);
}

Result<bool> S3Store::execute_creation(std::string_view name, std::string_view bytes) {
  HttpRequest request{.method = "PUT",
                      .name = name,
                      .headers = {"Content-Type: application/octet-stream", "If-None-Match: *"},
                      .body = bytes};
  if (std::optional<std::string> header = make_md5_header(bytes)) {
    request.headers.push_back(std::move(*header));
  }
  const Result<HttpReply> reply = send_request(std::move(request));
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  if (reply->status != 200 && reply->status != 412) {
    return make_reply_error("create", name, *reply);
  }
  return reply->status == 200;
}

Result<std::optional<std::string>> S3Store::execute_read(std::string_view name,
                                                         std::optional<ObjectRange> range) {
  HttpRequest request{.name = name};
  if (range) {
    request.headers.push_back(
        fmt::format("Range: bytes={}-{}", range->offset, range->offset + range->byte_count - 1));
  }
  Result<HttpReply> reply = send_request(std::move(request));
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  if (is_object_absent(*reply)) {
    return std::optional<std::string>();
  }
  // A server that ignores the range answers with 200 and the whole object.
  if (reply->status != (range ? 206 : 200)) {
    return make_reply_error(range ? "read a range of" : "read", name, *reply);
  }
  return std::optional(std::move(reply->body));
}

Result<DirectoryListing> S3Store::execute_listing(std::string_view name) {
  const std::string key_prefix = name.empty() ? prefix_ : fmt::format("{}{}/", prefix_, name);
  DirectoryListing listing;
  for (std::string token;;) {
    const Result<HttpReply> reply = send_request(
        {.query = fmt::format(
             "?{}delimiter=%2F&list-type=2&prefix={}",
             token.empty() ? "" : fmt::format("continuation-token={}&", encode_parameter(token)),
             encode_parameter(key_prefix))});
    if (!reply.is_ok()) {
      return reply.get_status();
    }
    if (reply->status != 200) {
      return make_reply_error("list", name, *reply);
    }
    const XmlTexts texts = parse_xml_texts(reply->body).value_or(XmlTexts());
    bool is_valid = true;
    for (const auto& [path, key] : texts) {
      const bool is_directory = path == "/ListBucketResult/CommonPrefixes/Prefix";
      if (is_directory || path == "/ListBucketResult/Contents/Key") {
        is_valid &= key.starts_with(key_prefix);
        const std::string child = key.substr(std::min(key.size(), key_prefix.size()));
        (is_directory ? listing.directories : listing.objects)
            .push_back(child.substr(0, child.find('/')));
      }
    }
    // A listing that only looks complete would hide the newest objects.
    const std::string_view is_truncated = find_xml_text(texts, "/ListBucketResult/IsTruncated");
    if (is_valid && is_truncated == "false") {
      return listing;
    }
    const std::string_view next_token =
        find_xml_text(texts, "/ListBucketResult/NextContinuationToken");
    if (!is_valid || is_truncated != "true" || next_token.empty() || next_token == token) {
      return make_error(ErrorCode::IoError, "cannot list {}: the reply is no valid listing: {}",
                        format_url(name), quote_bytes(reply->body));
    }
    token = next_token;
  }
}

Status S3Store::execute_deletion(std::string_view name) {
  const Result<HttpReply> reply = send_request({.method = "DELETE", .name = name});
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  has_kept_deleted_object_ |= reply->is_delete_marker;
  return reply->status == 204 || reply->status == 200 || is_object_absent(*reply)
             ? Status()
             : make_reply_error("delete", name, *reply);
}

Result<S3Store::HttpReply> S3Store::send_request(HttpRequest request) {
  const Result<S3Credentials> credentials =
      options_.credentials_path.empty()
          ? options_.credentials
          : read_credentials_file(options_.credentials_path, options_.profile);
  if (!credentials.is_ok()) {
    // Another program may be replacing the file.
    return Status{ErrorCode::Unavailable, credentials.get_status().message};
  }
  const std::string url =
      fmt::format("{}/{}/{}{}{}", options_.endpoint_url, bucket_,
                  request.name.empty() ? "" : prefix_, request.name, request.query);
  request.headers.push_back("x-amz-content-sha256: " + format_sha256(request.body.value_or("")));
  if (!credentials->session_token.empty()) {
    request.headers.push_back("x-amz-security-token: " + credentials->session_token);
  }
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers) {
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  }
  HttpReply reply;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  CURL* const handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + options_.region + ":s3").c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, credentials->access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials->secret_access_key.c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, stall_timeout_seconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, stall_timeout_seconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, min_bytes_per_second);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_reply_bytes);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &reply.body);
  if (!options_.ca_bundle_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_bundle_path.c_str());
  }
  if (request.body) {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body->size()));
    // With a null pointer, libcurl would read the standard input.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body->empty() ? "" : request.body->data());
  }
  const CURLcode code = curl_easy_perform(handle);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &reply.status);
  curl_header* marker = nullptr;
  reply.is_delete_marker =
      curl_easy_header(handle, "x-amz-delete-marker", 0, CURLH_HEADER, -1, &marker) == CURLHE_OK &&
      std::string_view(marker->value) == "true";
  curl_easy_reset(handle);  // It has pointers to local variables.
  if (code == CURLE_WRITE_ERROR) {
    return make_error(ErrorCode::IoError, "the reply to {} {} exceeds max_object_bytes={}",
                      request.method, url, max_object_bytes);
  }
  if (code != CURLE_OK) {
    return make_error(
        code == CURLE_PEER_FAILED_VERIFICATION ? ErrorCode::Unauthorized : ErrorCode::Unavailable,
        "{} {} failed: {}", request.method, url,
        error_text.front() != '\0' ? error_text.data() : curl_easy_strerror(code));
  }
  return reply;
}

std::string S3Store::encode_parameter(std::string_view value) const {
  const std::unique_ptr<char, void (*)(void*)> text(
      curl_easy_escape(handle_.get(), std::string(value).c_str(), 0), curl_free);
  return text.get();
}

std::string S3Store::format_url(std::string_view name) const {
  return fmt::format("s3://{}/{}{}", bucket_, prefix_, name);
}

Status S3Store::make_reply_error(std::string_view action, std::string_view name,
                                 const HttpReply& reply) const {
  const XmlTexts texts = parse_xml_texts(reply.body).value_or(XmlTexts());
  const std::string_view s3_code = find_xml_text(texts, "/Error/Code");
  Status error = make_error(classify_reply(reply.status, s3_code), "cannot {} {}: HTTP status {}",
                            action, format_url(name), reply.status);
  if (!s3_code.empty()) {
    error.message += fmt::format(", {}: {}", quote_bytes(s3_code),
                                 quote_bytes(find_xml_text(texts, "/Error/Message"), 200));
  }
  // Without s3:ListBucket, that is also the answer for an absent object.
  if (s3_code == "AccessDenied") {
    error.message +=
        "; reading needs s3:GetObject and s3:ListBucket, and writing also s3:PutObject and "
        "s3:DeleteObject";
  }
  return error;
}

// A missing bucket, and a server that is no object store, answer with 404 too.
bool S3Store::is_object_absent(const HttpReply& reply) {
  return reply.status == 404 && find_xml_text(parse_xml_texts(reply.body).value_or(XmlTexts()),
                                              "/Error/Code") == "NoSuchKey";
}

}  // namespace tandemkv
