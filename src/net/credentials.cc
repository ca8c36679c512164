#include "net/credentials.h"

#include <fmt/chrono.h>
#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <system_error>
#include <thread>
#include <utility>

#include "common/keys.h"
#include "common/metric_list.h"
#include "net/ticket.h"
#include "net/tls.h"

namespace tandemkv {
namespace {

constexpr Duration poll_interval = std::chrono::seconds(1);
// Changed files are loaded once they have been stable for this long, so not in the middle of a
// copy.
constexpr Duration settle_delay = std::chrono::milliseconds(100);
constexpr Duration read_warning_delay = std::chrono::seconds(10);
constexpr std::chrono::days expiry_warning_period{30};

// Unlike a modification time or inotify, the contents show every way of replacing the files.
std::uint64_t hash_files(const CredentialFiles& files) {
  return hash_bytes(files.status.message + files.authorities + files.certificates + files.key);
}

bool has_returned(const std::future<std::shared_ptr<const CredentialFiles>>& read) {
  return read.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace

struct Credentials::ReadRequest {
  std::promise<std::shared_ptr<const CredentialFiles>> files;
  std::future<std::unique_ptr<ReadRequest>> next_request;
};

Credentials::Credentials(std::filesystem::path directory, WarningHandler warning_handler)
    : directory_(std::move(directory)),
      warning_handler_(std::move(warning_handler)),
      tickets_(std::make_shared<TicketStore>()),
      rejection_log_(warning_handler_) {}

Credentials::~Credentials() { stop_reader(); }

Result<std::shared_ptr<Credentials>> Credentials::open_directory(
    const std::filesystem::path& directory, WarningHandler warning_handler) {
  // The application may change its working directory later. Links are resolved at each poll.
  std::error_code ignored_error;
  std::shared_ptr<Credentials> credentials(new Credentials(
      std::filesystem::current_path(ignored_error) / directory, std::move(warning_handler)));
  const CredentialFiles files = CredentialFiles::read_directory(directory);
  credentials->loaded_hash_ = hash_files(files);
  const auto context = TlsContext::load_files(files, TlsSession::prepare_context);
  if (!context.is_ok()) {
    return context.get_status();
  }
  credentials->context_ = *context;
  return credentials;
}

// One thread serves all polls. mimalloc gives the memory segment of a thread that has ended to the
// event loop, which then takes a page fault for each of its pages instead of using HeapReserve
// (journal/bugs/network/credential-poll-page-faults.md).
void Credentials::serve_reads(const std::filesystem::path& directory,
                              std::unique_ptr<ReadRequest> request) {
  ::pthread_setname_np(::pthread_self(), "tkv-credentials");
  for (; request != nullptr; request = request->next_request.get()) {
    request->files.set_value(
        std::make_shared<const CredentialFiles>(CredentialFiles::read_directory(directory)));
  }
}

void Credentials::start_read() {
  std::promise<std::unique_ptr<ReadRequest>> next_request;
  auto request = std::make_unique<ReadRequest>(ReadRequest{{}, next_request.get_future()});
  FileRead read = request->files.get_future();
  if (next_request_) {
    next_request_->set_value(std::move(request));
  } else {
    try {
      std::thread(serve_reads, directory_, std::move(request)).detach();
    } catch (const std::system_error& error) {
      reload_error_ = make_error(ErrorCode::IoError, "cannot start a thread: {}", error.what());
      report_new_warning();
      return;
    }
  }
  next_request_ = std::move(next_request);
  pending_read_ = std::move(read);
}

void Credentials::stop_reader() {
  if (next_request_) {
    next_request_->set_value(nullptr);
    next_request_.reset();
  }
}

void Credentials::restart_read() {
  hung_reads_.push_back(std::move(pending_read_));
  stop_reader();
  start_read();
}

// Each hung read keeps a thread, so their interval doubles, up to about a day.
bool Credentials::is_read_overdue(Instant now) const {
  constexpr std::size_t max_doubling_count = 13;
  return now - read_start_time_ >=
         read_warning_delay * (1 << std::min(hung_reads_.size(), max_doubling_count));
}

Instant Credentials::poll_files(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now < next_poll_time_) {
    return next_poll_time_;
  }
  // open_directory has just read the files.
  if (std::exchange(next_poll_time_, now + poll_interval) == Instant()) {
    report_new_warning();
    return next_poll_time_;
  }
  std::erase_if(hung_reads_, has_returned);
  if (!pending_read_.valid()) {
    start_read();
    read_start_time_ = now;
    return next_poll_time_ = now + settle_delay;
  }
  if (!has_returned(pending_read_)) {
    if (now - read_start_time_ >= read_warning_delay) {
      reload_error_ = {ErrorCode::IoError, "a read of the files hangs"};
    }
    if (is_read_overdue(now)) {
      restart_read();
      read_start_time_ = now;
    }
    report_new_warning();
    return next_poll_time_ = now + settle_delay;
  }
  const std::shared_ptr<const CredentialFiles> files = pending_read_.get();
  const std::uint64_t previous_hash = std::exchange(polled_hash_, hash_files(*files));
  if (polled_hash_ == loaded_hash_ && !is_reload_requested_) {
    reload_error_ = {};
  } else if (polled_hash_ == previous_hash || is_reload_requested_) {
    load_files(*files);
  } else {
    next_poll_time_ = now + settle_delay;
  }
  report_new_warning();
  return next_poll_time_;
}

void Credentials::reload_files() {
  const std::lock_guard lock(mutex_);
  is_reload_requested_ = true;
  // It may be of the previous files, and may hang.
  if (const FileRead read = std::move(pending_read_); read.valid() && !has_returned(read)) {
    stop_reader();
  }
  start_read();  // Unlike restart_read, it does not double the interval of the automatic reads.
  if (pending_read_.valid() && pending_read_.wait_for(settle_delay) == std::future_status::ready) {
    load_files(*pending_read_.get());
  } else {
    warning_handler_(
        fmt::format("cannot reload the credentials in {} yet: a read of them has not returned",
                    directory_.native()));
  }
}

void Credentials::load_files(const CredentialFiles& files) {
  is_reload_requested_ = false;
  const auto context = TlsContext::load_files(files, TlsSession::prepare_context);
  reload_error_ = context.is_ok() ? (*context)->check_replacement(*context_) : context.get_status();
  if (reload_error_.is_ok()) {
    context_ = *context;
    loaded_hash_ = hash_files(files);
    ++reload_count_;
    warning_handler_(
        fmt::format("reloaded the credentials in {}: {}", directory_.native(),
                    describe_certificate(SSL_CTX_get0_certificate(context_->get_handle()))));
  }
  report_new_warning();
}

// The text of an expiry warning changes, and is therefore repeated, once a day.
void Credentials::report_new_warning() {
  const std::string warning = get_status().warning;
  if (std::exchange(reported_warning_, warning) != warning && !warning.empty()) {
    warning_handler_(fmt::format("credentials in {}: {}", directory_.native(), warning));
  }
}

void Credentials::record_rejection(Instant now, std::string_view remote, const Status& reason) {
  const std::lock_guard lock(mutex_);
  ++rejection_count_;
  rejection_log_.write_line(now,
                            [&] { return fmt::format("refused {}: {}", remote, reason.message); });
}

void Credentials::record_handshake(bool has_used_ticket) {
  const std::lock_guard lock(mutex_);
  ++handshake_counts_[has_used_ticket ? 1 : 0];
}

std::shared_ptr<const TlsContext> Credentials::get_context() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

CredentialStatus Credentials::get_status() const {
  const std::lock_guard lock(mutex_);
  CredentialStatus status{.expiry_time = context_->get_expiry_time()};
  const std::chrono::seconds remaining_time(status.expiry_time - std::time(nullptr));
  status.is_expired = remaining_time.count() <= 0;
  if (remaining_time <= expiry_warning_period) {
    const std::string date = fmt::format("{:%F %T} UTC", fmt::gmtime(status.expiry_time));
    status.warning =
        status.is_expired
            ? fmt::format("the certificate expired at {}, so new connections fail", date)
            : fmt::format("the certificate expires within {} days, at {}",
                          std::chrono::ceil<std::chrono::days>(remaining_time).count(), date);
  }
  if (!reload_error_.is_ok()) {
    status.warning += fmt::format("{}the changed files are not in use: {}",
                                  status.warning.empty() ? "" : "; ", reload_error_.message);
  }
  return status;
}

void Credentials::add_metrics(MetricList& list) const {
  const std::lock_guard lock(mutex_);
  list.add_gauge("certificate_expiry_timestamp_seconds",
                 "When the certificate in use, or its authority, expires",
                 context_->get_expiry_time());
  list.add_gauge("credentials_reload_failed", "1 while changed credential files cannot be used",
                 !reload_error_.is_ok());
  list.add_counter("credentials_reloads_total", "Successful reloads", reload_count_);
  list.add_counter("refused_certificates_total", "Inbound connections that failed to authenticate",
                   rejection_count_);
  for (const std::size_t index : {0, 1}) {
    list.add_counter("tls_handshakes_total", "Completed TLS handshakes", handshake_counts_[index],
                     {{"proof", index == 0 ? "certificate" : "ticket"}});
  }
}

Result<Security> load_security(const ClusterConfig& config, Role role,
                               const std::filesystem::path& role_directory,
                               WarningHandler warning_handler) {
  if (role_directory.empty() && config.credentials_directory.empty()) {
    return Security{nullptr, config.is_network_trusted};
  }
  const auto credentials = Credentials::open_directory(
      role_directory.empty()
          ? std::filesystem::path(config.credentials_directory) / get_role_name(role)
          : role_directory,
      std::move(warning_handler));
  if (!credentials.is_ok()) {
    return credentials.get_status();
  }
  return Security{*credentials, config.is_network_trusted};
}

}  // namespace tandemkv
