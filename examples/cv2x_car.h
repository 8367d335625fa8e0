// A car on a C-V2X module, through Qualcomm's telematics SDK. It follows the SDK's public headers, and has
// been run only on a stand-in for them, never on a module.
#pragma once

#include <sidelink/vehicle.h>

#include <future>
#include <mutex>
#include <telux/cv2x/Cv2xFactory.hpp>
#include <telux/cv2x/Cv2xRadio.hpp>
#include <utility>

class Cv2xCar {
 public:
  // The module's configuration must map `service` to a pool. The flows take that port and the two after it.
  Cv2xCar(const std::string& config, uint32_t service, uint16_t port)
      : flows_(open_flows(service, port)),
        car_(config, {.video_socket = flows_->video->getSock(),
                      .message_socket = flows_->messages->getSock(),
                      .receive_socket = flows_->receiving->getSock(),
                      .payload_bytes_max = flows_->radio->getCapabilities().linkIpMtuBytes - kIpv6AndUdpBytes,
                      .on_reserve = on_reserve,
                      .context = this}) {}

  sidelink::Vehicle& car() { return car_; }

  // Call it about ten times a second. It tells the car of the radio, and the radio of the car's video.
  void follow_radio() {
    std::promise<telux::cv2x::Cv2xStatus> answer;
    check(manager_->requestCv2xStatus([&](telux::cv2x::Cv2xStatus status, Code code) {
      answer.set_value(code == Code::SUCCESS ? status : telux::cv2x::Cv2xStatus{});
    }),
          "give its status");
    const telux::cv2x::Cv2xStatus status = answer.get_future().get();
    const char* cause =
        status.txCause == telux::cv2x::Cv2xCauseType::TIMING ? "no GNSS timing" : "see the module's log";
    car_.set_radio_suspended(status.txStatus == telux::cv2x::Cv2xStatusType::ACTIVE ? nullptr : cause);
    if (status.cbrValueValid) car_.set_channel_busy(status.cbrValue / 100.0);

    std::unique_lock lock(mutex_);
    const std::optional<telux::cv2x::SpsFlowInfo> wanted = std::exchange(wanted_, std::nullopt);
    lock.unlock();
    if (!wanted) return;
    std::promise<Code> changed;
    check(flows_->radio->changeSpsFlowInfo(flows_->video, *wanted,
                                           [&](const Flow&, Code code) { changed.set_value(code); }),
          changed, "reserve the video's period and size");
  }

 private:
  using Code = telux::common::ErrorCode;
  using Flow = std::shared_ptr<telux::cv2x::ICv2xTxFlow>;
  static constexpr size_t kIpv6AndUdpBytes = 48;

  struct Flows {
    std::shared_ptr<telux::cv2x::ICv2xRadio> radio;
    Flow video;
    Flow messages;
    std::shared_ptr<telux::cv2x::ICv2xRxSubscription> receiving;

    ~Flows() {
      for (const Flow& flow : {video, messages})
        if (flow) radio->closeTxFlow(flow, nullptr);
      if (receiving) radio->closeRxSubscription(receiving, nullptr);
    }
  };

  static void check(telux::common::Status status, const std::string& deed) {
    if (status != telux::common::Status::SUCCESS) throw std::runtime_error("the radio does not " + deed);
  }
  static void check(telux::common::Status asked, std::promise<Code>& answer, const std::string& deed) {
    check(asked, deed);
    if (answer.get_future().get() != Code::SUCCESS) throw std::runtime_error("the radio refuses to " + deed);
  }

  // Blind repeats would double the airtime, and sidelink repairs what is lost.
  static telux::cv2x::SpsFlowInfo reservation(int64_t period_ms, size_t bytes) {
    telux::cv2x::SpsFlowInfo info;
    info.periodicityMs = period_ms;
    info.nbytesReserved = static_cast<uint32_t>(bytes);
    info.autoRetransEnabled = false;
    return info;
  }

  static void on_reserve(void* context, int64_t period_ns, size_t bytes) {
    auto& self = *static_cast<Cv2xCar*>(context);
    const std::lock_guard lock(self.mutex_);
    self.wanted_ = reservation(period_ns / 1'000'000, bytes);
  }

  // The reservation is a small one until the car has video to send.
  std::unique_ptr<Flows> open_flows(uint32_t service, uint16_t port) {
    constexpr auto kIp = telux::cv2x::TrafficIpType::TRAFFIC_IP;
    if (!manager_->onReady().get()) throw std::runtime_error("the C-V2X service does not start");
    auto flows = std::make_unique<Flows>();
    flows->radio = manager_->getCv2xRadio(telux::cv2x::TrafficCategory::SAFETY_TYPE);
    check(flows->radio->onReady().get(), "start");
    std::promise<Code> sending;
    const auto take_flows = [&](Flow video, Flow messages, Code of_video, Code of_messages) {
      flows->video = std::move(video);
      flows->messages = std::move(messages);
      sending.set_value(of_video != Code::SUCCESS ? of_video : of_messages);
    };
    check(flows->radio->createTxSpsFlow(kIp, service, reservation(100, 100), port + 1, true, port + 2,
                                        take_flows),
          sending, "open its flows");
    std::promise<Code> receiving;
    const auto take_subscription = [&](std::shared_ptr<telux::cv2x::ICv2xRxSubscription> made, Code code) {
      flows->receiving = std::move(made);
      receiving.set_value(code);
    };
    check(flows->radio->createRxSubscription(kIp, port, take_subscription), receiving, "receive");
    return flows;
  }

  std::shared_ptr<telux::cv2x::ICv2xRadioManager> manager_ =
      telux::cv2x::Cv2xFactory::getInstance().getCv2xRadioManager();
  std::unique_ptr<Flows> flows_;
  std::mutex mutex_;
  std::optional<telux::cv2x::SpsFlowInfo> wanted_;
  sidelink::Vehicle car_;  // last, so that it closes before its sockets do
};
