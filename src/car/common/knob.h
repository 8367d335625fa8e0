// For trials only.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double knob_ = std::getenv(#name) ? std::atof(std::getenv(#name)) : (usual); return knob_; }())
