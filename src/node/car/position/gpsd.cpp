#include "node/car/position/gpsd.h"

#include <gps.h>
#include <spdlog/spdlog.h>

#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookGap = 200ms;
constexpr Duration kConnectLook = 20ms;
constexpr Duration kAskAfter = 1200ms;  // of silence; longer than the time between fixes
constexpr Duration kSilenceMax = 3s;
constexpr Duration kHoldMax = 600ms;  // for a fix's later sentences, on a slow serial line
constexpr size_t kLineBytesMax = 100'000;

// gpsd's errors are bounds that hold 95% of the time: this many standard errors on one axis, or as a radius.
constexpr double kAxisBound = 1.96;
constexpr double kRadiusBound = 2.45;

// Another receiver takes over once it states under this share of the error of the one that is followed.
constexpr double kClearlyBetter = 0.7;
constexpr size_t kReceiversMax = 16;

std::optional<double> known(double value) {
  return std::isfinite(value) ? std::optional(value) : std::nullopt;
}

car::Fix fix_of(const gps_fix_t& fix) {
  const std::optional<double> by_axes =
      known(std::hypot(fix.epx, fix.epy) / std::numbers::sqrt2 / kAxisBound);
  return {.latitude = fix.latitude,
          .longitude = fix.longitude,
          .heading = known(fix.track),
          .speed = known(fix.speed),
          .accuracy = by_axes ? by_axes : known(fix.eph / kRadiusBound),
          .altitude =
              fix.mode == MODE_3D && car::is_altitude(fix.altMSL) ? std::optional(fix.altMSL) : std::nullopt};
}

}  // namespace

Gpsd::Gpsd(const Address& address, std::string device, Take take, Say say)
    : address_(address),
      named_(std::move(device)),
      take_(std::move(take)),
      say_(std::move(say)),
      gps_(std::make_unique<gps_data_t>()),
      task_(thread_.loop(), [this] { return cycle(); }) {
  thread_.start();
}

Gpsd::~Gpsd() { thread_.finish(); }

Instant Gpsd::cycle() {
  const Instant now = system_now();
  if (const Result<> begun = socket_ ? Result<>() : connect(); !begun)
    return hang_up(now, "is not sought: " + begun.error().message);
  if (!socket_) return hang_up(now);
  if (!watching_ && ask("?WATCH={\"enable\":true,\"json\":true};\n")) {
    watching_ = true;
    task_.watch(socket_.get());
    asked_at_ = fixed_at_ = now;
  }
  if (!read(now) || now - heard_at_ > kSilenceMax) return hang_up(now);
  if (!watching_) return now + kConnectLook;
  if (now - last_came_at_ > kHoldMax) hand_on(release(now), now);
  // One that has no receiver says nothing unasked, and nor does one that has gone.
  if (now - std::max(heard_at_, asked_at_) > kAskAfter && ask("?VERSION;\n")) asked_at_ = now;
  if (heard_at_ - fixed_at_ > kPoseLife) say(refusal_.empty() ? "has no fix" : refusal_);
  return now + kLookGap;
}

Result<> Gpsd::connect() {
  const int family = is_ipv4(address_) ? AF_INET : AF_INET6;
  SocketAddress to{};
  const socklen_t length = to_socket_address(address_, family, to);
  socket_ = Descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (Result<> kept = keep_off_cellular(socket_.get(), address_); !kept) return kept;
  if (socket_ && ::connect(socket_.get(), &to.any, length) != 0 && errno != EINPROGRESS)
    socket_ = Descriptor();
  heard_at_ = system_now();
  return {};
}

Instant Gpsd::hang_up(Instant now, const std::string& trouble) {
  task_.unwatch(socket_.get());
  socket_ = Descriptor();
  watching_ = false;
  unfinished_.clear();
  say(trouble);
  return now + kLookGap;
}

bool Gpsd::ask(std::string_view command) const {
  return send(socket_.get(), command.data(), command.size(), MSG_NOSIGNAL) == std::ssize(command);
}

// False if the connection has ended. Of fixes that waited together, only the newest is taken.
bool Gpsd::read(Instant now) {
  Bytes block(kLineBytesMax);
  const ssize_t count = recv(socket_.get(), block.data(), block.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  unfinished_.append(block.begin(), block.begin() + count);
  std::optional<car::Fix> newest;
  for (size_t end = 0; (end = unfinished_.find('\n')) != std::string::npos; unfinished_.erase(0, end + 1))
    if (const std::optional<car::Fix> fix = parse(unfinished_.substr(0, end), now)) newest = fix;
  hand_on(newest, now);
  return unfinished_.size() <= kLineBytesMax;
}

void Gpsd::hand_on(const std::optional<car::Fix>& fix, Instant now) {
  if (!fix) return;
  fixed_at_ = now;
  const Result<> taken = take_(*fix);
  refusal_.clear();
  if (!taken) return say("gives a bad fix: " + taken.error().message);
  say(fix->time ? "" : "gives fixes without a time, which place no car ahead: have its receiver send RMC");
}

std::optional<car::Fix> Gpsd::parse(std::string line, Instant now) {
  heard_at_ = now;
  gps_->set = 0;
  gps_->dev.path[0] = 0;
  gps_unpack(line.data(), gps_.get());
  if ((gps_->set & LATLON_SET) == 0 || gps_->fix.mode < MODE_2D) return std::nullopt;
  car::Fix fix = fix_of(gps_->fix);
  const timespec& time = gps_->fix.time;
  if (!follows(gps_->dev.path, fix, now)) return std::nullopt;
  fix.age_unknown = time.tv_sec <= 0;
  if (fix.age_unknown) return fix;
  fix.time = std::chrono::seconds(time.tv_sec) % 24h + Duration(time.tv_nsec / 1000);
  if (fix.time == last_.time) return complete_with(fix, now);
  last_ = fix;
  last_came_at_ = now;
  held_ = std::exchange(completed_, false) && !fix.heading;
  return held_ ? std::nullopt : std::optional(last_);
}

// Two receivers err differently, so their fixes are never mixed.
bool Gpsd::follows(const std::string& device, const car::Fix& fix, Instant now) {
  if (!named_.empty()) {
    if (device != named_)
      refusal_ = fmt::format("has a fix from the receiver {}, but none from gpsd_device", device);
    return device == named_;
  }
  std::erase_if(receivers_, [&](const auto& each) { return now - each.second.heard > kPoseLife; });
  if (receivers_.size() == kReceiversMax && !receivers_.contains(device)) return false;
  Receiver& receiver = receivers_[device];
  receiver = {now, fix.accuracy ? fix.accuracy : receiver.error};
  if (!receivers_.contains(followed_)) followed_ = device;
  for (const auto& [name, other] : receivers_) {
    if (name == device || (receiver.error && other.error)) continue;
    refusal_ =
        fmt::format("has the receivers {} and {}, which do not both state an error: name one in gpsd_device",
                    std::min(name, device), std::max(name, device));
    return false;
  }
  if (receiver.error < kClearlyBetter * receivers_.at(followed_).error.value_or(0)) followed_ = device;
  return device == followed_;
}

// Once a sentence has been lost, gpsd reports every fix before its course has come, with a speed that it has
// worked out from the positions, and then again with the receiver's own. So if one fix was completed by a
// later report, the next is held for that.
std::optional<car::Fix> Gpsd::complete_with(const car::Fix& repeat, Instant now) {
  if (last_.heading || !repeat.speed || (!repeat.heading && repeat.speed == last_.speed)) return std::nullopt;
  last_.speed = repeat.speed;
  last_.heading = repeat.heading;
  completed_ = true;
  return release(now);
}

std::optional<car::Fix> Gpsd::release(Instant now) {
  if (!std::exchange(held_, false)) return std::nullopt;
  last_.age += now - last_came_at_;
  return last_;
}

void Gpsd::say(const std::string& trouble) {
  if (std::exchange(said_, trouble) == trouble) return;
  const std::string text =
      fmt::format("gpsd at {} {}", to_string(address_), trouble.empty() ? "gives fixes" : trouble);
  spdlog::log(trouble.empty() ? spdlog::level::info : spdlog::level::warn, "{}", text);
  say_(trouble.empty() ? "" : text);
}

}  // namespace sidelink::node
