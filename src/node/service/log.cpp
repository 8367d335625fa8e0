#include "node/service/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "base/file.h"
#include "node/io/signals.h"

namespace sidelink::node {
namespace {

constexpr size_t kWaitingBytesMax = 256 << 10;
constexpr Duration kExitWait = 500ms;

class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void run() {
    block_broken_pipe();
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      std::string text = waiting_;
      const size_t taken = text.size();
      if (dropped_ > 0)
        text += fmt::format("{} lines were dropped while the log was not read\n", std::exchange(dropped_, 0));
      lock.unlock();
      write_all(STDOUT_FILENO, text);
      lock.lock();
      waiting_.erase(0, taken);
      changed_.notify_all();
    }
  }

  void await_written() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kExitWait, [this] { return waiting_.empty(); });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (waiting_.size() > kWaitingBytesMax) return static_cast<void>(++dropped_);
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    waiting_.append(line.data(), line.size());
    changed_.notify_all();
  }
  void flush_() override {}

  std::condition_variable changed_;
  std::string waiting_;
  size_t dropped_ = 0;
};

const std::shared_ptr<BackgroundSink>& the_sink() {
  static const std::shared_ptr sink = std::make_shared<BackgroundSink>();
  return sink;
}

void await_log() { the_sink()->await_written(); }

}  // namespace

void exit_past_hung_threads(int code) {
  await_log();
  std::_Exit(code);
}

std::shared_ptr<spdlog::logger> background_logger() {
  static std::once_flag once;
  std::call_once(once, [] {
    std::thread([kept = the_sink()] { kept->run(); }).detach();
    std::atexit(await_log);
  });
  return std::make_shared<spdlog::logger>("", the_sink());
}

void log_in_background() { spdlog::set_default_logger(background_logger()); }

}  // namespace sidelink::node
