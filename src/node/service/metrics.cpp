#include "node/service/metrics.h"

#include <fmt/core.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

#include "base/version.h"
#include "node/io/usage.h"
#include "wire/city_file.h"

namespace sidelink::node {

using prometheus::MetricType;

prometheus::ClientMetric& Metrics::add(std::string name, std::string_view help, MetricType type,
                                       Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end())
    family = families_.insert(family, {std::move(name), std::string(help), type});
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

void Metrics::counter(std::string_view name, std::string_view help, double value, Labels labels) {
  add(fmt::format("{}{}_total", prefix_, name), help, MetricType::Counter, std::move(labels)).counter.value =
      value;
}

void Metrics::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  add(fmt::format("{}{}", prefix_, name), help, MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::histogram(std::string_view name, std::string_view help, const Histogram& spans) {
  auto& out = add(fmt::format("{}{}", prefix_, name), help, MetricType::Histogram, {}).histogram;
  out.sample_count = spans.count();
  out.sample_sum = to_seconds(spans.sum());
  for (const Duration limit : {50us, 100us, 250us, 500us, 1'000us, 2'500us, 5'000us, 10'000us, 50'000us})
    out.bucket.push_back({spans.count_up_to(limit), to_seconds(limit)});
  out.bucket.push_back({spans.count(), std::numeric_limits<double>::infinity()});
}

void Metrics::port(const std::string& link, const PortCounters& counters) {
  const Labels in{{"link", link}, {"direction", "in"}};
  const Labels out{{"link", link}, {"direction", "out"}};
  counter("datagrams", "UDP datagrams.", counters.datagrams_in, in);
  counter("datagrams", "UDP datagrams.", counters.datagrams_out, out);
  counter("payload_bytes", "UDP payload bytes.", counters.bytes_in, in);
  counter("payload_bytes", "UDP payload bytes.", counters.bytes_out, out);
  counter("kernel_drops", "Datagrams that met a full receive buffer.", counters.kernel_drops,
          {{"link", link}});
  counter("expired_datagrams", "Datagrams found too late just before sending.", counters.expired,
          {{"link", link}});
  counter("send_errors", "Datagrams that the kernel would not take.", counters.send_errors, {{"link", link}});
}

void Metrics::member_files(const MemberFiles& member, bool reloaded) {
  gauge("build_info", "The release that is running.", 1, {{"version", to_string(this_version())}});
  gauge("city_version", "The version of the city file in use.", member.city->version);
  gauge("city_digest", "A number that differs between city files of one version.",
        static_cast<uint32_t>(wire::digest_of(*member.city)));
  gauge("credential_expiry_timestamp_seconds", "When the credential in use expires.",
        member.identity.credential.expiry.time_since_epoch().count());
  gauge("last_reload_successful", "Whether the files on disk were accepted when last read.", reloaded);
}

void Metrics::process() {
  add("process_cpu_seconds_total", "User and system time.", MetricType::Counter, {}).counter.value =
      process_cpu_s();
  add("process_resident_memory_bytes", "Resident memory.", MetricType::Gauge, {}).gauge.value =
      resident_bytes();
}

std::string Metrics::text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace sidelink::node
