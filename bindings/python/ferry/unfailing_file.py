"""A file for HDF5, which cannot close one that it has failed to write, and later touches what it has half freed."""

import io
import os


class UnfailingFile(io.RawIOBase):
    """A new file whose writes seem to succeed. From the first error on they are kept in memory, so check() often."""

    def __init__(self, path):
        self._file, self._position = None, 0
        self._error, self._kept = None, []  # Pairs of an offset and bytes, oldest first.
        self._file = open(path, "x+b", buffering=0)

    def check(self):
        if self._error:
            raise OSError(self._error.errno, self._error.strerror, self._file.name)

    def seek(self, offset, whence=os.SEEK_SET):
        if whence == os.SEEK_END:
            offset += max([os.fstat(self._file.fileno()).st_size, *(at + len(data) for at, data in self._kept)])
        self._position = offset + (self._position if whence == os.SEEK_CUR else 0)
        return self._position

    def readinto(self, buffer):
        room, start = memoryview(buffer).cast("B"), self._position
        room[:] = bytes(len(room))
        done = 0
        while done < len(room) and (count := os.preadv(self._file.fileno(), [room[done:]], start + done)):
            done += count
        for at, data in self._kept:
            if (first := max(at, start)) < (last := min(at + len(data), start + len(room))):
                room[first - start:last - start] = data[first - at:last - at]
        self._position += len(room)
        return len(room)

    def write(self, buffer):
        data, done = memoryview(buffer).cast("B"), 0
        while done < len(data) and not self._error:
            done += self._try(os.pwrite, data[done:], self._position + done) or 0
        if self._error:
            self._kept.append((self._position, bytes(data)))
        self._position += len(data)
        return len(data)

    def truncate(self, size):
        self._try(os.ftruncate, size)
        return size

    def close(self):
        super().close()
        if self._file:
            self._file.close()

    def _try(self, call, *arguments):
        try:
            return call(self._file.fileno(), *arguments)
        except OSError as error:
            self._error = self._error or error.with_traceback(None)
            return None
