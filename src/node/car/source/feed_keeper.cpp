#include "node/car/source/feed_keeper.h"

#include <spdlog/spdlog.h>

#include "node/car/source/picture_stream.h"

namespace sidelink::node {
namespace {

constexpr Duration kRetry = 500ms;
constexpr Duration kChangeOverMax = 2s;

// A feed needs descriptors, memory and threads.
FeedKeeper::Opened attempt(const std::function<FeedKeeper::Opened()>& open) try {
  return open();
} catch (const std::exception& error) {
  return fail("cannot start the stream: {}", error.what());
}

}  // namespace

FeedKeeper::FeedKeeper(Calls calls) : calls_(std::move(calls)), thread_([this] { run(); }) {}

void FeedKeeper::finish() {
  end();
  if (thread_.joinable()) thread_.join();
}

void FeedKeeper::run() {
  for (Lock lock(mutex_); !ended_ || served_;) {
    const std::shared_ptr<Wish> wish = served_;
    if (wish != wanted_) {
      if (wish) close(lock, *wish);
      served_ = wanted_;
      changed_.notify_all();
    } else if (!wish || !wish->configured || wish->source) {
      changed_.wait(lock);
    } else if (system_now() < wish->retry_at) {
      changed_.wait_for(lock, wish->retry_at - system_now());
    } else {
      open_configured(lock, *wish);
    }
  }
}

void FeedKeeper::open_configured(Lock& lock, Wish& wish) {
  const bool awaited = !wish.promised;
  lock.unlock();
  Opened opened = attempt([&] {
    const Overdue::Job job = overdue_.begin("opening the source");
    return calls_.open_configured(wish.stop.get_token(), awaited);
  });
  lock.lock();
  changed_.notify_all();
  if (opened) {
    wish.feed = std::move(*opened);
    return calls_.on_open(wish.source = wish.feed->state());
  }
  if (&wish != wanted_.get()) return;
  if (wish.promised && !wish.failure) spdlog::warn("streaming: {}", opened.error().message);
  wish.failure = opened.error();
  wish.retry_at = system_now() + kRetry;
  if (!wish.promised) withdraw();
}

void FeedKeeper::close(Lock& lock, Wish& wish) {
  lock.unlock();
  {
    const Overdue::Job job = overdue_.begin("closing the source");
    const std::scoped_lock turn(wish.turn);
    wish.feed.reset();
  }
  lock.lock();
}

void FeedKeeper::withdraw() {
  const std::shared_ptr<Wish> wish = std::exchange(wanted_, nullptr);
  if (!wish) return;
  wish->stop.request_stop();
  calls_.on_stop();
  changed_.notify_all();
}

Result<> FeedKeeper::start_configured(Duration patience) {
  Lock lock(mutex_);
  if (ended_) return fail("the car is stopping");
  if (wanted_ && !wanted_->configured) return fail("another source is streaming; stop that first");
  const bool first = !wanted_;
  if (first) (wanted_ = std::make_shared<Wish>())->configured = true;
  const std::shared_ptr<Wish> wish = wanted_;
  changed_.notify_all();
  // Only one waits, so that requests cannot pile up behind a camera.
  if (first) changed_.wait_for(lock, patience, [&] { return wish != wanted_ || wish->source; });
  if (wish != wanted_) return fail(wish->failure.value_or(Error{"streaming was stopped meanwhile"}));
  wish->promised = true;
  return {};
}

Result<std::shared_ptr<FeedKeeper::Wish>> FeedKeeper::wish_for_own(bool makes_one) {
  const Lock lock(mutex_);
  if (ended_) return fail("the car is stopping");
  if (wanted_ || !makes_one) return wanted_;
  changed_.notify_all();
  return wanted_ = std::make_shared<Wish>();
}

Result<> FeedKeeper::use_own(const std::function<Opened()>& open, const std::function<Result<>(Feed*)>& use) {
  for (;;) {  // again if another thread's stop came between
    const Result<std::shared_ptr<Wish>> found = wish_for_own(open != nullptr);
    if (!found) return fail(found.error());
    Wish* wish = found->get();
    if (wish == nullptr || wish->configured) return use(nullptr);
    const std::scoped_lock turn(wish->turn);
    if (Result<> opened = wish->feed || !open ? Result<>() : open_own(*wish, open); !opened) return opened;
    if (wish->feed || !open) return use(wish->feed.get());
  }
}

Result<> FeedKeeper::open_own(Wish& wish, const std::function<Opened()>& open) {
  Lock lock(mutex_);
  changed_.wait_for(lock, kChangeOverMax, [&] { return &wish != wanted_.get() || &wish == served_.get(); });
  if (&wish != wanted_.get()) return {};
  const bool free = &wish == served_.get();
  lock.unlock();
  Opened opened = free ? attempt(open) : fail("the last source has not stopped yet");
  lock.lock();
  if (!opened) {
    if (&wish == wanted_.get()) withdraw();
    return fail(opened.error());
  }
  wish.feed = std::move(*opened);
  wish.encodes = dynamic_cast<PictureFeed*>(wish.feed.get()) != nullptr;
  calls_.on_open(wish.source = wish.feed->state());
  return {};
}

void FeedKeeper::reopen() {
  const Lock lock(mutex_);
  if (wanted_ && wanted_->encodes) return withdraw();
  if (!wanted_ || !wanted_->configured || !wanted_->promised) return;
  withdraw();
  wanted_ = std::make_shared<Wish>();
  wanted_->configured = wanted_->promised = true;
}

void FeedKeeper::stop(Duration patience) {
  Lock lock(mutex_);
  const std::shared_ptr<Wish> wish = wanted_;
  withdraw();
  if (wish) changed_.wait_for(lock, patience, [&] { return served_ != wish; });
}

void FeedKeeper::end() {
  const Lock lock(mutex_);
  ended_ = true;
  withdraw();
  changed_.notify_all();
}

FeedKeeper::Status FeedKeeper::status() const {
  const Lock lock(mutex_);
  if (!wanted_) return {};
  if (wanted_->source) return {true, wanted_->source, "", wanted_->encodes};
  if (wanted_ != served_) return {true, nullptr, "the last source has not stopped yet"};
  return {true, nullptr, wanted_->failure.value_or(Error{"the source has not answered yet"}).message, false,
          wanted_->failure.has_value()};
}

}  // namespace sidelink::node
