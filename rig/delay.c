/* delay LINES MICROSECONDS JITTER_MICROSECONDS: makes the tap devices line0, line1 and so on. What is sent to one comes
 * back out of it after so long, and up to the jitter later. Frames keep the order of their sender and receiver.
 *
 * Each line has a thread, because writing a frame also runs the receiver's network stack. The kernel's large TCP
 * segments pass whole and without checksums. Waking costs more than copying, so a busy line works in turns. */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_ether.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <malloc.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/queue.h>
#include <time.h>
#include <unistd.h>

enum {
  BILLION = 1000000000,
  LARGEST_FRAME = sizeof(struct virtio_net_hdr) + ETH_HLEN + 65536,
  RECEIVER_AT = sizeof(struct virtio_net_hdr) + ETH_ALEN - 1, /* The last byte of its Ethernet address names it. */
  SENDER_AT = RECEIVER_AT + ETH_ALEN,
  MOST_BYTES = 256 << 20, /* A line that holds more drops what comes. */
  BATCH = 64,
  TURN_NS = 150000, /* From one turn to the next, at least. A frame may lose that much on its way in, and out. */
};

typedef struct Frame {
  TAILQ_ENTRY(Frame) neighbours;
  int64_t due;
  size_t bytes;
  unsigned char data[];
} Frame;

typedef struct {
  int device;
  int64_t delay_ns, jitter_ns;
  unsigned short dice[3];
  TAILQ_HEAD(Frames, Frame) frames; /* In the order in which they are due. */
  size_t bytes;
  int64_t last_due[UINT8_MAX + 1][UINT8_MAX + 1]; /* By sender and receiver. */
} Line;

static int64_t now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (time.tv_sec * BILLION) + time.tv_nsec;
}

static void hold(Line* line, Frame* frame) {
  int64_t* const last_due = &line->last_due[frame->data[SENDER_AT]][frame->data[RECEIVER_AT]];
  const int64_t drawn = now() + line->delay_ns + (int64_t)(erand48(line->dice) * (double)line->jitter_ns);
  frame->due = *last_due = drawn > *last_due ? drawn : *last_due;
  Frame* before = TAILQ_LAST(&line->frames, Frames);
  while (before != NULL && before->due > frame->due) before = TAILQ_PREV(before, Frames, neighbours);
  if (before == NULL) {
    TAILQ_INSERT_HEAD(&line->frames, frame, neighbours);
  } else {
    TAILQ_INSERT_AFTER(&line->frames, before, frame, neighbours);
  }
  line->bytes += frame->bytes;
}

/* Returns whether a frame had come. */
static int take(Line* line) {
  Frame* const room = malloc(sizeof(Frame) + LARGEST_FRAME);
  if (room == NULL) err(1, "no memory");
  const ssize_t bytes = read(line->device, room->data, LARGEST_FRAME);
  if (bytes < 0 && errno != EAGAIN) err(1, "cannot read a line");
  if (bytes <= SENDER_AT || line->bytes > MOST_BYTES) {
    free(room);
    return bytes > 0;
  }
  Frame* const frame = realloc(room, sizeof(Frame) + (size_t)bytes);
  if (frame == NULL) err(1, "no memory");
  frame->bytes = (size_t)bytes;
  hold(line, frame);
  return 1;
}

static void release_those_due(Line* line) {
  const int64_t time = now();
  for (Frame *frame = TAILQ_FIRST(&line->frames), *next = NULL; frame != NULL && frame->due <= time; frame = next) {
    next = TAILQ_NEXT(frame, neighbours);
    if (write(line->device, frame->data, frame->bytes) < 0) warn("a frame is lost");
    TAILQ_REMOVE(&line->frames, frame, neighbours);
    line->bytes -= frame->bytes;
    free(frame);
  }
}

static void* carry(void* argument) {
  Line* const line = argument;
  struct pollfd device = {.fd = line->device, .events = POLLIN};
  for (;;) {
    const int64_t next_turn = now() + TURN_NS;
    int taken = 0;
    while (taken < BATCH && take(line)) ++taken;
    release_those_due(line);
    if (taken < BATCH && now() < next_turn)
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){next_turn / BILLION, next_turn % BILLION},
                      NULL);
    const Frame* const first = TAILQ_FIRST(&line->frames);
    const int64_t wait = first == NULL ? BILLION : first->due - now();
    if (wait <= 0) continue;
    const int ready = ppoll(&device, 1, &(struct timespec){wait / BILLION, wait % BILLION}, NULL);
    if (ready < 0 && errno != EINTR) err(1, "cannot wait for a line");
  }
}

static int make_device(int number) {
  struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
  (void)snprintf(request.ifr_name, sizeof request.ifr_name, "line%d", number);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) != 0 ||
      ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN) != 0)
    err(1, "cannot make %s", request.ifr_name);
  return device;
}

int main(int argc, char** argv) {
  if (argc != 4) errx(2, "usage: delay LINES MICROSECONDS JITTER_MICROSECONDS");
  /* A wire does not wait for a processor. The threads inherit both settings. */
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1}) != 0)
    warn("busy cores will add to the delay");
  prctl(PR_SET_TIMERSLACK, 1);
  mallopt(M_TRIM_THRESHOLD, MOST_BYTES); /* Or most frames would land in fresh pages. */
  for (int number = 0; number < strtol(argv[1], NULL, 10); ++number) {
    Line* const line = malloc(sizeof(Line));
    if (line == NULL) err(1, "no memory");
    *line = (Line){.device = make_device(number),
                   .delay_ns = 1000 * strtoll(argv[2], NULL, 10),
                   .jitter_ns = 1000 * strtoll(argv[3], NULL, 10),
                   .dice = {0, 0, (unsigned short)number}};
    TAILQ_INIT(&line->frames);
    pthread_t thread = 0;
    errno = pthread_create(&thread, NULL, carry, line);
    if (errno != 0) err(1, "cannot start a thread");
  }
  for (;;) pause();
}
