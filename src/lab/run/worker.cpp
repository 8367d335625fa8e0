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

Result<std::unique_ptr<Worker>> make_worker(WorkerContext& context) {
  const std::string role = context.orders.at("role");
  if (role == "relay") return make_relay_worker(context);
  return role == "street" ? make_street_worker(context) : make_car_worker(context);
}

Result<> work(ControlChannel& parent, const ControlMessage& orders) {
  const RunSetup run_setup = orders.at("run_setup");
  const Result<Scenario> scenario = load_scenario(run_setup.scenario_file(), {.policy = run_setup.policy});
  if (!scenario) return fail(scenario.error());
  const auto product =
      Product::configure(*scenario, [&](SiteId site) { return run_setup.relays.at(raw(site)); });
  if (!product) return fail(product.error());

  node::EventLoop loop;
  WorkerContext context{loop, parent, orders, run_setup, *scenario, *product};
  const auto worker = make_worker(context);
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
    if (parent.closed()) context.leave(fail("its parent has gone"));
    return kNever;
  });
  listener.watch(parent.descriptor());
  loop.run();
  return *context.outcome;
}

}  // namespace

void add_to(NamedCounts& sum, const NamedCounts& part) {
  for (const auto& [name, count] : part) sum[name] += count;
}

void WorkerContext::leave(Result<> result) {
  if (!outcome) outcome = std::move(result);
  loop.stop();
}

Result<bool> serve_parent() {
  if (!has_channel()) return fail("a worker is started by `sidelink run` or by another role, not by hand");
  // Otherwise a decoder's ffmpeg would keep the channel open after this process is killed.
  close_range(kChannelDescriptor, ~0U, CLOSE_RANGE_CLOEXEC);
  prctl(PR_SET_NAME, "sidelink");
  ControlChannel parent{Descriptor(kChannelDescriptor)};
  const std::optional<ControlMessage> orders = parent.receive();
  const Result<> outcome = orders ? work(parent, *orders) : fail("it was given no orders");
  if (!outcome) parent.send({{"error", outcome.error().message}});
  return outcome.has_value();
}

}  // namespace sidelink::lab::run
