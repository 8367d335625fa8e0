// One scrape's worth of Prometheus metrics. The processes keep plain counters, and copy them here when asked.
#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/counters.h"
#include "node/io/histogram.h"
#include "node/io/port.h"
#include "node/service/member_config.h"

namespace sidelink::node {

class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  explicit Metrics(std::string prefix) : prefix_(std::move(prefix)) {}

  // Names are given without the prefix, and a counter's without its "_total".
  void counter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void gauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  void histogram(std::string_view name, std::string_view help, const Histogram& spans);
  void port(const std::string& link, const PortCounters& counters);
  void member_files(const MemberFiles& member, bool reloaded);
  void process();  // processor time and memory, under the usual names

  template <typename Name>
  void catalogue(const Counters<Name>& counters) {
    counters.for_each([&](const CounterInfo& info, uint64_t value) { counter(info.name, info.help, value); });
  }

  std::string text() const;

 private:
  prometheus::ClientMetric& add(std::string name, std::string_view help, prometheus::MetricType type,
                                Labels labels);

  std::string prefix_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace sidelink::node
