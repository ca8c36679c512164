#include "gateway/script_pool.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "gateway/script_worker.h"
#include "gateway/wait_queue.h"
#include "runtime/event_loop.h"

namespace tandemkv::gateway {
namespace {

// A script that has read a state which never existed may loop. So its reads are validated after
// this time, and again whenever its running time has doubled.
constexpr Duration first_validation_delay = std::chrono::milliseconds(50);

struct ScriptRun {
  Transaction& transaction;
  const Instant start_time = transaction.context.get_time();
  Instant validation_time = start_time + first_validation_delay;
};

[[noreturn]] void fail_script(std::string_view reason) {
  throw CommandError{fmt::format("ERR the script {}, and had no effect", reason),
                     /*is_final=*/false, /*is_transient=*/true};
}

}  // namespace

class ScriptPool::Worker final : private EventLoop::DescriptorHandler {
 public:
  explicit Worker(EventLoop& loop) : loop_(loop) {}
  ~Worker() override {
    if (socket_.is_open()) {
      loop_.unwatch_descriptor(socket_.get_number());
    }
    if (process_id_ != 0) {
      ::kill(process_id_, SIGKILL);
      ::waitpid(process_id_, nullptr, 0);
    }
  }

  void start_process(std::size_t memory_bytes) {
    std::array<int, 2> sockets{-1, -1};
    const int result = ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data());
    socket_ = FileDescriptor(sockets[0]);
    const FileDescriptor child_socket(sockets[1]);
    if (result != 0 || !loop_.watch_descriptor(sockets[0], EPOLLIN | EPOLLET, *this)) {
      fail_script(fmt::format("got no socket ({})", std::strerror(errno)));
    }
    Words words{"tandemkv", script_worker_subcommand, std::to_string(memory_bytes)};
    const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data()};
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
    ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    const int error =
        ::posix_spawn(&process_id_, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
    ::posix_spawn_file_actions_destroy(&actions);
    if (error != 0) {
      process_id_ = 0;
      fail_script(fmt::format("got no process ({})", std::strerror(error)));
    }
  }

  [[nodiscard]] bool has_exited() const { return has_exited_; }

  // Sends message and returns the answer.
  Task<Words> exchange_messages(ScriptRun& run, Words message) {
    ByteBuffer buffer;
    RespWriter(buffer, Protocol::Resp2).write_bulk_array(message);
    if (buffer.get_size() > max_command_bytes) {
      fail_script(fmt::format("got more than {} bytes at once", max_command_bytes));
    }
    const int socket = socket_.get_number();
    for (std::string_view bytes = buffer.get_view(); !bytes.empty();) {
      const ssize_t count = ::send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count > 0) {
        bytes.remove_prefix(static_cast<std::size_t>(count));
      } else {
        std::ignore = loop_.watch_descriptor(socket, EPOLLIN | EPOLLOUT | EPOLLET, *this);
        co_await wait_for_event(run);
        std::ignore = loop_.watch_descriptor(socket, EPOLLIN | EPOLLET, *this);
        bytes = has_exited_ ? "" : bytes;  // Its last message has the reason.
      }
    }
    buffer.clear_contents();
    for (bool must_wait = !has_exited_;;) {
      if (must_wait) {
        co_await wait_for_event(run);
      }
      const std::size_t size = std::max<std::size_t>(buffer.get_size(), 4096);
      const ssize_t count = ::recv(socket, buffer.reserve_tail(size), size, MSG_DONTWAIT);
      if (must_wait = count <= 0; must_wait) {
        continue;
      }
      buffer.set_size(buffer.get_size() + static_cast<std::size_t>(count));
      const Result<std::size_t> message_bytes = parser_.parse_command(buffer.get_view());
      if (!message_bytes.is_ok()) {
        fail_script(fmt::format("sent more than {} bytes at once", max_command_bytes));
      }
      if (*message_bytes > 0) {
        co_return Words(parser_.get_arguments().begin(), parser_.get_arguments().end());
      }
    }
  }

 private:
  Task<> wait_for_event(ScriptRun& run) {
    ProcedureContext& context = run.transaction.context;
    const Instant deadline = run.start_time + context.environment.script_timeout;
    if (has_exited_) {
      fail_script("lost its process");
    }
    waiter_ = &context;
    co_await context.wait_until(std::min(deadline, run.validation_time));
    waiter_ = nullptr;
    if (context.get_time() >= deadline) {
      fail_script(fmt::format("exceeded --script-timeout-ms={}",
                              context.environment.script_timeout / std::chrono::milliseconds(1)));
    }
    if (const Instant now = context.get_time(); now >= run.validation_time) {
      run.validation_time = now + (now - run.start_time);
      co_await run.transaction.validate_reads();
    }
  }

  void handle_events(int /*descriptor*/, std::uint32_t events) override {
    has_exited_ |= (events & (EPOLLHUP | EPOLLERR)) != 0;
    if (waiter_ != nullptr) {
      waiter_->wake_up();
    }
  }

  EventLoop& loop_;
  FileDescriptor socket_;
  pid_t process_id_ = 0;
  bool has_exited_ = false;
  RespParser parser_;
  ProcedureContext* waiter_ = nullptr;
};

// The other half of a worker's share is for its messages and its allocator.
ScriptPool::ScriptPool(EventLoop& loop, std::size_t memory_bytes)
    : loop_(loop), script_memory_bytes_(std::max(memory_bytes / max_worker_count / 2, mebibyte)) {}

ScriptPool::~ScriptPool() = default;

Task<std::string> ScriptPool::run_script(Transaction& transaction,
                                         const std::function<Task<Words>()>& make_message,
                                         bool is_read_only, int database) {
  ProcedureContext& context = transaction.context;
  WaitQueue::Waiter waiter(context, WaitQueue::ResourceKind::ScriptWorker, Words(1),
                           {.capacity = max_worker_count});
  co_await waiter.require_turn(context.deadline);
  Words message = co_await make_message();
  // An exception destroys the worker, and so kills its process.
  std::unique_ptr<Worker> worker;
  std::erase_if(idle_workers_, [](const auto& idle_worker) { return idle_worker->has_exited(); });
  if (idle_workers_.empty()) {
    worker = std::make_unique<Worker>(loop_);
    worker->start_process(script_memory_bytes_);
  } else {
    worker = std::move(idle_workers_.front());
    idle_workers_.erase(idle_workers_.begin());
  }
  ScriptRun run{transaction};
  ConnectionState state{.database = database};
  std::exception_ptr failure;
  Reservation reservation = context.reserve_bytes(0);  // Of a call's reply and its encoding.
  while (true) {
    message = co_await worker->exchange_messages(run, std::move(message));
    reservation.set_byte_count(0);
    if (message.size() < 3 || message[0] != "call") {
      break;
    }
    state.protocol = message[1] == "3" ? Protocol::Resp3 : Protocol::Resp2;
    Words words(std::make_move_iterator(message.begin() + 2),
                std::make_move_iterator(message.end()));
    message.clear();
    try {
      std::string reply = co_await transaction.run_words(std::move(words), state, is_read_only);
      reservation = context.reserve_bytes(2 * reply.size());
      message.push_back(std::move(reply));
    } catch (...) {
      failure = std::current_exception();  // The empty message cancels the script.
    }
  }
  if (message.size() != 2) {
    fail_script("sent a malformed message");
  }
  if (message[0] != "limit") {
    idle_workers_.push_back(std::move(worker));
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
  if (message[0] != "return") {
    throw CommandError{message[1], /*is_final=*/message[0] == "error"};
  }
  co_return std::move(message[1]);
}

}  // namespace tandemkv::gateway
