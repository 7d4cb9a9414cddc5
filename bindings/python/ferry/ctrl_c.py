"""Lets the library notice Ctrl-C while the main thread waits for a request or a value.

The callbacks wrap only functions that are written in C. Any bytecode would run the handlers of signals, and ctypes
would drop what those raise.
"""

import ctypes
import importlib
import itertools
import operator
import signal
import threading


def hear_ctrl_c(library: ctypes.CDLL) -> None:
    if threading.current_thread() is not threading.main_thread():
        return
    handlers = map(importlib.import_module("_signal").getsignal, itertools.repeat(int(signal.SIGINT)))
    is_default = map(operator.is_, handlers, itertools.repeat(signal.default_int_handler))
    question, order = ctypes.CFUNCTYPE(ctypes.c_int), ctypes.CFUNCTYPE(None)
    callbacks = (question(is_default.__next__), question(ctypes.pythonapi["PyOS_InterruptOccurred"]),
                 order(ctypes.pythonapi["PyErr_SetInterrupt"]))
    ctypes.pythonapi["Py_IncRef"](ctypes.py_object(callbacks))  # A wait may come after modules have been cleared.
    library.ferry_hear_ctrl_c(*callbacks)
