#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "common/rate_limited_log.h"
#include "net/role.h"
#include "tandemkv/status.h"

namespace tandemkv {

class MetricList;
class TicketStore;
class TlsContext;
struct CredentialFiles;

struct CredentialStatus {
  // Unix time in seconds at which the certificate in use, or its authority, expires.
  std::int64_t expiry_time = 0;
  bool is_expired = false;
  // That the certificate expires within 30 days, or that changed files were not loaded.
  std::string warning;
};

// The certificate, key and authorities in one role's directory, reloaded when the files change.
// Thread-safe.
class Credentials {
 public:
  static Result<std::shared_ptr<Credentials>> open_directory(const std::filesystem::path& directory,
                                                             WarningHandler warning_handler);
  ~Credentials();

  // Reloads and warns if that is due. Returns the latest time for the next call.
  Instant poll_files(Instant now);
  // Reloads the files even if they have not changed, and waits at most 100 ms for their read. A
  // poll takes a later result.
  void reload_files();
  // remote describes the other side of an inbound connection that failed to authenticate.
  void record_rejection(Instant now, std::string_view remote, const Status& reason);
  void record_handshake(bool has_used_ticket);

  [[nodiscard]] std::shared_ptr<const TlsContext> get_context() const;
  [[nodiscard]] TicketStore& get_tickets() const { return *tickets_; }
  [[nodiscard]] CredentialStatus get_status() const;
  void add_metrics(MetricList& list) const;

 private:
  struct ReadRequest;
  using FileRead = std::future<std::shared_ptr<const CredentialFiles>>;

  Credentials(std::filesystem::path directory, WarningHandler warning_handler);

  static void serve_reads(const std::filesystem::path& directory,
                          std::unique_ptr<ReadRequest> request);
  // Makes the reader thread complete pending_read_, so that a hung file system blocks no event
  // loop. Starts that thread if there is none.
  void start_read();
  // The thread ends once its read has returned. Does not wait for that.
  void stop_reader();
  // Moves pending_read_ to hung_reads_ first.
  void restart_read();
  [[nodiscard]] bool is_read_overdue(Instant now) const;
  void load_files(const CredentialFiles& files);
  void report_new_warning();

  const std::filesystem::path directory_;
  const WarningHandler warning_handler_;
  const std::shared_ptr<TicketStore> tickets_;
  // Guards the rest. Recursive, because the warning handler may read the metrics.
  mutable std::recursive_mutex mutex_;
  std::shared_ptr<const TlsContext> context_;
  std::uint64_t loaded_hash_ = 0;     // Of the files that context_ is from.
  std::uint64_t polled_hash_ = 0;     // Of the files at the last poll.
  FileRead pending_read_;             // Valid during a poll.
  bool is_reload_requested_ = false;  // The next result is loaded even if it is unchanged.
  // Reads that became overdue, and hang. The files may have been replaced, so each may never
  // return.
  std::vector<FileRead> hung_reads_;
  // Set while there is a reader thread, which waits for its value. A null value ends the thread.
  std::optional<std::promise<std::unique_ptr<ReadRequest>>> next_request_;
  Instant read_start_time_;
  Instant next_poll_time_;
  Status reload_error_;
  std::string reported_warning_;
  std::uint64_t reload_count_ = 0;
  std::uint64_t rejection_count_ = 0;
  std::array<std::uint64_t, 2> handshake_counts_{};  // Indexed by has_used_ticket.
  RateLimitedLog rejection_log_;
};

// How a process secures its connections. The default value is plain TCP on loopback.
struct Security {
  std::shared_ptr<Credentials> credentials;  // Null: no TLS.
  bool is_network_trusted = false;           // Permits listening beyond loopback without TLS.
  bool uses_compact_sessions = true;         // False behaves like a TLS program of another project.
};

// Loads role_directory, or if that is empty, role's subdirectory of config.credentials_directory.
// If both are empty, the result has no TLS.
Result<Security> load_security(const ClusterConfig& config, Role role,
                               const std::filesystem::path& role_directory = {},
                               WarningHandler warning_handler = print_warning);

}  // namespace tandemkv
