// Holds whatever is streaming. A request only says what is wanted. The keeper's thread opens the config's
// source and destroys each feed, so a device that hangs holds up nobody else. Any thread may call it.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/overdue.h"
#include "node/car/source/feed.h"

namespace sidelink::node {

class FeedKeeper {
 public:
  using Opened = Result<std::unique_ptr<Feed>>;
  struct Calls {
    // `awaited` says that someone is waiting to hear whether the source is there.
    std::function<Opened(const std::stop_token& stop, bool awaited)> open_configured;
    // These two must not wait.
    std::function<void(std::shared_ptr<SourceState>)> on_open;
    std::function<void()> on_stop;  // the feed may take a while longer to go
  };
  struct Status {
    bool wanted = false;
    std::shared_ptr<SourceState> source;  // null until it is open
    std::string trouble;                  // why it is not
    bool given_pictures = false;          // by a caller, whose next would undo a stop
    bool failed = false;                  // to open, at the last try
  };

  explicit FeedKeeper(Calls calls);
  ~FeedKeeper() { finish(); }

  // If the config's source fails within `patience`, that is the answer, and nothing streams. Otherwise it is
  // tried for as long as it is wanted.
  Result<> start_configured(Duration patience);

  // Lends out a feed of the caller's own, to one caller at a time. If nothing streams and `open` is not
  // empty, that first makes one, on this thread. `use` is given null if there is no such feed.
  Result<> use_own(const std::function<Opened()>& open, const std::function<Result<>(Feed*)>& use);

  // For a new rate. It does not wait, and leaves alone a caller's feed that has no encoder of ours.
  void reopen();
  void stop(Duration patience);  // waits for that long for the feed to go
  void end();                    // stops without waiting, and refuses all later starts
  void finish();                 // the same, and waits for the feed to go

  Status status() const;
  const Overdue& overdue() const { return overdue_; }

 private:
  // One wish to stream.
  struct Wish {
    bool configured = false;
    bool promised = false;  // someone has been told that it will stream
    bool encodes = false;   // it is a caller's, whose next picture would open it again
    std::optional<Error> failure;
    Instant retry_at = kLongAgo;
    std::shared_ptr<SourceState> source;
    std::stop_source stop;
    std::mutex turn;  // for the feed. The keeper's mutex is for the rest, and is taken after this one
    std::unique_ptr<Feed> feed;
  };
  using Lock = std::unique_lock<std::mutex>;

  void run();
  void open_configured(Lock& lock, Wish& wish);
  void close(Lock& lock, Wish& wish);
  Result<std::shared_ptr<Wish>> wish_for_own(bool makes_one);
  Result<> open_own(Wish& wish, const std::function<Opened()>& open);
  void withdraw();

  const Calls calls_;
  Overdue overdue_{15s};  // a network camera that is only slow may take several waits of 5 s
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<Wish> wanted_;
  std::shared_ptr<Wish> served_;  // the one that may have a feed. It follows `wanted_`
  bool ended_ = false;
  std::thread thread_;
};

}  // namespace sidelink::node
