// See Cv2xRadio.hpp.
#pragma once

#include "Cv2xRadio.hpp"

// NOLINTBEGIN: the names are the SDK's.
namespace telux::cv2x {

enum class TrafficCategory { SAFETY_TYPE };
enum class Cv2xStatusType { ACTIVE, SUSPENDED, UNKNOWN };
enum class Cv2xCauseType { TIMING, UNKNOWN };

struct Cv2xStatus {
  Cv2xStatusType txStatus = Cv2xStatusType::UNKNOWN;
  Cv2xCauseType txCause = Cv2xCauseType::UNKNOWN;
  uint8_t cbrValue = 255;
  bool cbrValueValid = false;
};

struct ICv2xRadioManager {
  std::future<bool> onReady() {
    return std::async(std::launch::deferred, [] { return true; });
  }
  std::shared_ptr<ICv2xRadio> getCv2xRadio(TrafficCategory) { return radio; }
  Status requestCv2xStatus(std::function<void(Cv2xStatus, ErrorCode)> answer) {
    answer(status, ErrorCode::SUCCESS);
    return Status::SUCCESS;
  }

  std::shared_ptr<ICv2xRadio> radio = std::make_shared<ICv2xRadio>();
  Cv2xStatus status{Cv2xStatusType::ACTIVE, Cv2xCauseType::UNKNOWN, 10, true};
};

struct Cv2xFactory {
  static Cv2xFactory& getInstance() {
    static Cv2xFactory factory;
    return factory;
  }
  std::shared_ptr<ICv2xRadioManager> getCv2xRadioManager() { return manager; }

  std::shared_ptr<ICv2xRadioManager> manager =
      std::make_shared<ICv2xRadioManager>();  // a test may replace it
};

}  // namespace telux::cv2x
// NOLINTEND
