// A whole car, from its config file: links, core, camera, views, disk and HTTP, on threads of its own.
// `sidelink car` and the library are both thin covers over this. Any thread may call it, but for its own.
// The network's loop owns its state: a call is one command to that loop, and status() is one snapshot from
// it. Each concern is a part of its own, with its calls, state, status and metrics. This file joins the
// parts.
#pragma once

#include "node/car/parts/car_status.h"
#include "node/car/parts/health.h"
#include "node/car/parts/links.h"
#include "node/car/parts/membership.h"
#include "node/car/parts/position.h"
#include "node/car/parts/streaming.h"
#include "node/car/parts/watching.h"
#include "node/service/http_server.h"

namespace sidelink::node {

class CarService {
 public:
  struct Closer {
    void operator()(CarService* service) const { close(service); }
  };
  using Handle = std::unique_ptr<CarService, Closer>;

  static Result<Handle> open(CarConfig config);
  // Ends its streams and gives the closing reports a moment. Only then does it wait for its threads, and
  // store what is still unacknowledged. False if something has hung: the service is then left behind, and
  // goes when that returns. No viewer is called afterwards in either case.
  static bool close(CarService* service);

  LinksPart& links() { return links_; }
  PositionPart& position() { return position_; }
  WatchingPart& watching() { return *watching_; }
  StreamingPart& streaming() { return *streaming_; }
  MembershipPart& membership() { return *membership_; }

  CarStatus status();
  std::optional<Address> http_address() const;

 private:
  CarService(CarConfig config, const MemberFiles& files);
  ~CarService();
  Result<> start_core(MemberFiles files);
  Result<> start_http();
  void say_farewell();

  // On the loop's thread.
  void follow_city();
  void follow_settings();
  Metrics metrics();

  CarBase car_;
  LinksPart links_{car_};
  PositionPart position_{car_};
  std::optional<WatchingPart> watching_;
  std::optional<DiskWriter> disk_writer_;
  std::optional<StreamingPart> streaming_;
  std::optional<MembershipPart> membership_;
  std::optional<HealthPart> health_;
  std::optional<Task> each_second_;
  std::unique_ptr<HttpServer> http_;
  bool running_ = false;
};

}  // namespace sidelink::node
