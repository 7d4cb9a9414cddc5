// Switches of a trial, read from X_NAME. Some give wrong answers: they show the most that an idea could gain.
#pragma once
#include <cstdlib>
#define X(name, otherwise) ([] { static const long v = getenv("X_" name) ? atol(getenv("X_" name)) : (otherwise); return v; }())
