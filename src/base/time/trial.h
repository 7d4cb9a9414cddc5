#pragma once
#include <cstdlib>
#define TRIAL(name, usual) ([] { static const int value = getenv("X_" #name) ? atoi(getenv("X_" #name)) : usual; return value; }())
