// A running car's radio and modem.
#pragma once

#include "node/car/links/channel_survey.h"
#include "node/car/parts/car_base.h"

namespace sidelink::node {

class LinksPart {
 public:
  static Result<> open(CarBase& car);  // before the core, which needs them
  explicit LinksPart(CarBase& car) : car_(car) {}

  void set_service(bool available);  // as the car's software knows it from the modem
  Result<> set_radio_suspended(std::optional<std::string> cause);  // only on given sockets
  Result<> set_channel_busy(double share);

  // On the loop's thread.
  void follow_city();
  void follow_settings();
  void report(CarStatus& status) const;
  void add_metrics(Metrics& out) const;

  void finish() { survey_.reset(); }  // once the car is closing, and while its loop still runs

 private:
  CarBase& car_;
  std::optional<ChannelSurvey> survey_;  // the loop's, until the car is closing
};

}  // namespace sidelink::node
