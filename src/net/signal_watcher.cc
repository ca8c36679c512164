#include "net/signal_watcher.h"

#include <sys/signalfd.h>

#include <cerrno>
#include <csignal>

#include "common/check.h"

namespace tandemkv {

SignalWatcher::SignalWatcher(EventLoop& loop) : loop_(loop) {
  sigset_t mask;
  ::sigemptyset(&mask);
  ::sigaddset(&mask, SIGTERM);
  ::sigaddset(&mask, SIGINT);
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
    ++signal_count_;
  }
}

}  // namespace tandemkv
