#pragma once
#include <cstdlib>
#define KNOB(name, value) ([] { const char* t = std::getenv(#name); return t ? float(std::atof(t)) : float(value); }())
