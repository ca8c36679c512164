#include "net/signal_watcher.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <cerrno>
#include <csignal>

#include "common/check.h"

namespace tandemkv {

// Linux still queues an ignored signal while it is blocked, so a SignalWatcher receives SIGHUP.
void ignore_nonfatal_signals() {
  for (const int signal_number : {SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2}) {
    std::signal(signal_number, SIG_IGN);
  }
}

SignalWatcher::SignalWatcher(EventLoop& loop, std::shared_ptr<Credentials> credentials)
    : loop_(loop), credentials_(std::move(credentials)) {
  sigset_t mask;
  ::sigemptyset(&mask);
  ::sigaddset(&mask, SIGTERM);
  ::sigaddset(&mask, SIGINT);
  ::sigaddset(&mask, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  signals_ = FileDescriptor(::signalfd(-1, &mask, SFD_NONBLOCK | SFD_CLOEXEC));
  const bool is_watched =
      signals_.is_open() && loop_.watch_descriptor(signals_.get_number(), EPOLLIN, *this);
  CHECK_INVARIANT(is_watched, "cannot watch signals: errno={}", errno);
}

SignalWatcher::~SignalWatcher() { loop_.unwatch_descriptor(signals_.get_number()); }

void SignalWatcher::handle_events(int descriptor, std::uint32_t /*events*/) {
  signalfd_siginfo signal{};
  while (::read(descriptor, &signal, sizeof signal) > 0) {
    if (signal.ssi_signo != SIGHUP) {
      spdlog::info("received {}", signal.ssi_signo == SIGINT ? "SIGINT" : "SIGTERM");
      ++signal_count_;
    } else if (credentials_) {
      spdlog::info("received SIGHUP: reloading the credentials");
      credentials_->reload_files();
    } else {
      spdlog::info("received SIGHUP: there are no credentials to reload");
    }
  }
}

}  // namespace tandemkv
