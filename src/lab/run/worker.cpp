#include "lab/run/worker.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "lab/run/child.h"
#include "lab/scenario/file.h"

namespace sidelink::lab::run {
namespace {

bool has_channel() {
  int type = 0;
  socklen_t length = sizeof type;
  return getsockopt(kChannelDescriptor, SOL_SOCKET, SO_TYPE, &type, &length) == 0 && type == SOCK_SEQPACKET;
}

Result<std::unique_ptr<Worker>> make_worker(Post& post) {
  const std::string role = post.orders.at("role");
  if (role == "relay") return make_relay_worker(post);
  return role == "street" ? make_street_worker(post) : make_car_worker(post);
}

Result<> work(Channel& parent, const Message& orders) {
  const Stage stage = orders.at("stage");
  const Result<Scenario> scenario = load_scenario(stage.scenario_file(), {.policy = stage.policy});
  if (!scenario) return fail(scenario.error());
  const auto product = Product::configure(*scenario, [&](SiteId site) { return stage.relays.at(raw(site)); });
  if (!product) return fail(product.error());

  node::EventLoop loop;
  Post post{loop, parent, orders, stage, *scenario, *product};
  const auto worker = make_worker(post);
  if (!worker) return fail(worker.error());
  node::Task listener(loop, [&] {
    while (const auto message = parent.receive()) {
      const std::string command = message->at("do");
      if (command == "start") {
        (*worker)->start(message->at("clock"));
      } else if (command == "finish") {
        (*worker)->finish();
      } else {
        (*worker)->obey(command, *message);
      }
    }
    if (parent.closed()) post.leave(fail("its parent has gone"));
    return kNever;
  });
  listener.watch(parent.descriptor());
  loop.run();
  return *post.outcome;
}

}  // namespace

void add_to(NamedCounts& sum, const NamedCounts& part) {
  for (const auto& [name, count] : part) sum[name] += count;
}

void Post::leave(Result<> result) {
  if (!outcome) outcome = std::move(result);
  loop.stop();
}

Result<bool> serve_parent() {
  if (!has_channel()) return fail("a worker is started by `sidelink run` or by another role, not by hand");
  // Otherwise a decoder's ffmpeg would keep the channel open after this process is killed.
  close_range(kChannelDescriptor, ~0U, CLOSE_RANGE_CLOEXEC);
  prctl(PR_SET_NAME, "sidelink");
  Channel parent{Descriptor(kChannelDescriptor)};
  const std::optional<Message> orders = parent.receive();
  const Result<> outcome = orders ? work(parent, *orders) : fail("it was given no orders");
  if (!outcome) parent.send({{"error", outcome.error().message}});
  return outcome.has_value();
}

}  // namespace sidelink::lab::run
