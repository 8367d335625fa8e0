// SPDX-License-Identifier: GPL-2.0-only
#include "radios.h"

#include <ns3/constant-position-mobility-model.h>
#include <ns3/double.h>
#include <ns3/propagation-delay-model.h>
#include <ns3/propagation-loss-model.h>
#include <ns3/rng-seed-manager.h>
#include <ns3/simulator.h>
#include <ns3/socket.h>
#include <ns3/string.h>
#include <ns3/wave-mac-helper.h>
#include <ns3/wifi-80211p-helper.h>
#include <ns3/wifi-mac.h>
#include <ns3/wifi-net-device.h>
#include <ns3/wifi-phy.h>
#include <ns3/yans-wifi-helper.h>

namespace air {
namespace {

using ns3::DoubleValue;
using ns3::Ptr;

constexpr uint16_t kIpv6 = 0x86dd;
constexpr int kLlcBytes = 8;
constexpr double kLateMsMax = 50;
constexpr double kDriverMsMin = 0.1;
constexpr double kDriverMsMax = 0.3;

double simulated_ms() { return ns3::Simulator::Now().GetSeconds() * 1000; }

// As Linux gives it to a Wi-Fi driver: the top three bits of an IPv6 packet's traffic class.
ns3::SocketPriorityTag priority_of(const IpPacket& packet) {
  ns3::SocketPriorityTag tag;
  tag.SetPriority(packet[0] >> 1 & 7);
  return tag;
}

// At 5.9 GHz, in dB.
double path_loss(double metres) {
  constexpr double kAtOneMetre = 47.86;
  constexpr double kBreak = 100;
  return kAtOneMetre + 20 * std::log10(std::clamp(metres, 1.0, kBreak)) +
         38 * std::log10(std::max(1.0, metres / kBreak));
}

Ptr<ns3::YansWifiChannel> make_channel(const ns3::NodeContainer& cars, std::mt19937_64& random) {
  const auto links = ns3::CreateObject<ns3::MatrixPropagationLossModel>();
  std::normal_distribution<double> shadowing(0, 3);
  for (auto one = cars.Begin(); one != cars.End(); ++one) {
    for (auto other = one + 1; other != cars.End(); ++other) {
      const auto here = (*one)->GetObject<ns3::MobilityModel>();
      const auto there = (*other)->GetObject<ns3::MobilityModel>();
      links->SetLoss(here, there, path_loss(here->GetDistanceFrom(there)) + shadowing(random));
    }
  }
  const auto fading = ns3::CreateObject<ns3::NakagamiPropagationLossModel>();
  for (const auto& [name, value] : std::map<std::string, double>{
           {"m0", 3}, {"Distance1", 50}, {"m1", 1.5}, {"Distance2", 150}, {"m2", 1}})
    fading->SetAttribute(name, DoubleValue(value));
  links->SetNext(fading);

  auto channel = ns3::CreateObject<ns3::YansWifiChannel>();
  channel->SetPropagationDelayModel(ns3::CreateObject<ns3::ConstantSpeedPropagationDelayModel>());
  channel->SetPropagationLossModel(links);
  return channel;
}

ns3::NetDeviceContainer fit_radios(const ns3::NodeContainer& cars, const Ptr<ns3::YansWifiChannel>& channel) {
  ns3::YansWifiPhyHelper phy;
  for (const auto& [name, dbm] : std::map<std::string, double>{
           {"TxPowerStart", 23}, {"TxPowerEnd", 23}, {"CcaSensitivity", -85}, {"CcaEdThreshold", -65}})
    phy.Set(name, DoubleValue(dbm));
  phy.SetChannel(channel);
  phy.SetErrorRateModel("ns3::NistErrorRateModel");
  phy.SetPreambleDetectionModel("ns3::ThresholdPreambleDetectionModel", "MinimumRssi", DoubleValue(-85));
  phy.SetFrameCaptureModel("ns3::SimpleFrameCaptureModel", "Margin", DoubleValue(10), "CaptureWindow",
                           ns3::TimeValue(ns3::Seconds(1)));
  const ns3::StringValue rate("OfdmRate24MbpsBW10MHz");
  ns3::Wifi80211pHelper standard = ns3::Wifi80211pHelper::Default();
  standard.SetRemoteStationManager("ns3::ConstantRateWifiManager", "DataMode", rate, "ControlMode", rate,
                                   "NonUnicastMode", rate);
  return standard.Install(phy, ns3::QosWaveMacHelper::Default(), cars);
}

// When ns-3.37 gives up a payload for a stronger packet, it does not leave the receiving state by itself.
void finish_abandoned_reception(ns3::WifiPhy* phy, Ptr<const ns3::Packet>, ns3::WifiPhyRxfailureReason why) {
  if (why != ns3::FRAME_CAPTURE_PACKET_SWITCH) return;
  if (phy->IsStateRx()) phy->GetState()->SwitchFromRxEndOk();
}

void count_busy(double* busy_ms, ns3::Time, ns3::Time lasted, WifiPhyState state) {
  if (state != WifiPhyState::IDLE) *busy_ms += lasted.GetSeconds() * 1000;
}

}  // namespace

Radios::Radios(const std::vector<int>& devices, const std::vector<Place>& places, double fade_share,
               uint64_t seed)
    : devices_(devices),
      fade_share_(fade_share),
      seed_(seed),
      random_(seed),
      sending_until_ms_(devices.size()),
      hearing_until_ms_(devices.size()),
      carried_(devices.size(), std::vector<uint64_t>(devices.size())),
      busy_ms_(devices.size()),
      reader_(devices, [this](size_t car, IpPacket bytes) {
        const std::scoped_lock lock(mutex_);
        sent_.push_back({car, Clock::now(), std::move(bytes)});
      }) {
  ns3::Simulator::SetScheduler(ns3::ObjectFactory("ns3::PriorityQueueScheduler"));
  ns3::RngSeedManager::SetRun(seed);
  ns3::NodeContainer cars;
  for (const Place& place : places) {
    const auto standing = ns3::CreateObject<ns3::ConstantPositionMobilityModel>();
    standing->SetPosition({place.x, place.y, 0});
    const auto car = ns3::CreateObject<ns3::Node>();
    car->AggregateObject(standing);
    cars.Add(car);
  }
  radios_ = fit_radios(cars, make_channel(cars, random_));
  for (uint32_t car = 0; car < radios_.GetN(); ++car) {
    const auto radio = ns3::DynamicCast<ns3::WifiNetDevice>(radios_.Get(car));
    car_of_address_[radio->GetAddress()] = car;
    // A MAC only passes a broadcast on, so frames are taken from below it, which saves the simulator's time.
    radio->GetPhy()->SetReceiveOkCallback(ns3::RxOkCallback(
        [this, car](const Ptr<const ns3::WifiPsdu>& frame, const auto&...) { hear(car, *frame); }));
    radio->GetPhy()->TraceConnectWithoutContext(
        "PhyRxDrop", ns3::MakeBoundCallback(finish_abandoned_reception, ns3::PeekPointer(radio->GetPhy())));
    radio->GetPhy()->GetState()->TraceConnectWithoutContext(
        "State", ns3::MakeBoundCallback(count_busy, &busy_ms_[car]));
  }
  zero_ = Clock::now();
}

// The simulated time at which a packet comes out of a driver.
double Radios::through_driver(double enters_ms, double& busy_until_ms) {
  const double takes = std::uniform_real_distribution(kDriverMsMin, kDriverMsMax)(random_);
  return busy_until_ms = std::max(busy_until_ms + 1e-3, enters_ms + takes);
}

Milliseconds Radios::keep_pace() {
  const Clock::time_point due = after(zero_, simulated_ms());
  std::this_thread::sleep_until(due);
  const Milliseconds late = Clock::now() - due;
  // A simulator that cannot keep up at all would otherwise hold every packet for longer and longer.
  if (late.count() > kLateMsMax) zero_ = after(zero_, late.count() - kLateMsMax);
  std::unique_lock lock(mutex_);
  const std::vector<Sent> sent = std::exchange(sent_, {});
  lock.unlock();
  // Each packet goes on the air at the time when it was really sent, so lateness delays what cars hear, but
  // does not make their packets collide.
  for (const auto& [car, at, bytes] : sent) {
    ++carried_[car][car];
    const Ptr<ns3::NetDevice> radio = radios_.Get(car);
    const auto packet = ns3::Create<ns3::Packet>(bytes.data(), bytes.size());
    packet->AddPacketTag(priority_of(bytes));
    const double on_air_ms = through_driver(Milliseconds(at - zero_).count(), sending_until_ms_[car]);
    ns3::Simulator::ScheduleWithContext(
        radio->GetNode()->GetId(), ns3::Seconds(std::max(0.0, on_air_ms - simulated_ms()) / 1000),
        [radio, packet] { radio->Send(packet, radio->GetBroadcast(), kIpv6); });
  }
  return late;
}

// Each millisecond is a fade or not. Half of the fades take a packet from all who listen, and half from one.
bool Radios::is_faded(size_t from, size_t to) const {
  const auto draw = [&](uint64_t link) {
    uint64_t bits = (seed_ << 48) ^ (link << 32) ^ static_cast<uint64_t>(simulated_ms());
    for (int round = 0; round < 3; ++round) bits = (bits ^ bits >> 31) * 0x9e3779b97f4a7c15;
    return static_cast<double>(bits >> 11) * 0x1p-53 < fade_share_ / 2;
  };
  return draw(from << 8 | from) || draw(from << 8 | to);
}

void Radios::hear(size_t car, const ns3::WifiPsdu& frame) {
  const size_t from = car_of_address_.at(frame.GetAddr2());
  if (is_faded(from, car)) return;
  ++carried_[from][car];
  const Ptr<const ns3::Packet> payload = frame.GetPayload(0);
  IpPacket bytes(payload->GetSize());
  payload->CopyData(bytes.data(), bytes.size());
  bytes.erase(bytes.begin(), bytes.begin() + kLlcBytes);
  courier_.deliver(devices_[car], std::move(bytes),
                   after(zero_, through_driver(simulated_ms(), hearing_until_ms_[car])));
}

}  // namespace air
