/* Joins two network namespaces by TUN devices, with delay, loss and a bandwidth cap in each
 * direction. The kernel's own TCP and UDP run over it. Prints its counters on SIGTERM. */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, RING_PACKETS = 1 << 15 };
static const double MAX_QUEUE_SECONDS = 0.05;

struct packet { double due_seconds; int length; char bytes[MTU]; };

/* burst_packets > 1 gives bursts of geometric packet count; burst_seconds > 0 gives outages of
 * exponential duration. bytes_per_second = 0 is unlimited. */
struct settings { double delay_seconds, loss, burst_packets, burst_seconds, bytes_per_second; };

struct direction {
  struct settings settings;
  int input, output;
  struct packet *ring;
  atomic_long head, tail, offered_bytes, offered_count, overflow_count;
  unsigned short random_state[3];
  bool losing;
  double state_end_seconds, busy_until_seconds;
};

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static void sleep_until(double seconds) {
  struct timespec due = {(time_t)seconds, (long)(fmod(seconds, 1) * 1e9)};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
}

static bool sample_loss(struct direction *link, double now) {
  struct settings *settings = &link->settings;
  double odds = settings->loss / (1 - settings->loss);
  if (settings->burst_seconds > 0) {
    while (link->state_end_seconds <= now) {
      link->losing = !link->losing;
      double mean_seconds = settings->burst_seconds / (link->losing ? 1 : odds);
      link->state_end_seconds -= mean_seconds * log(1 - erand48(link->random_state));
    }
    return link->losing;
  }
  double probability = settings->loss;
  if (settings->burst_packets > 1)
    probability = link->losing ? 1 - 1 / settings->burst_packets : odds / settings->burst_packets;
  return link->losing = erand48(link->random_state) < probability;
}

static void *read_packets(void *argument) {
  struct direction *link = argument;
  for (;;) {
    struct packet *packet = &link->ring[link->tail % RING_PACKETS];
    packet->length = read(link->input, packet->bytes, MTU);
    if (packet->length < 0) err(1, "read");
    double now = get_seconds();
    link->offered_bytes += packet->length;
    link->offered_count++;
    if (link->busy_until_seconds > now + MAX_QUEUE_SECONDS
        || link->tail - link->head == RING_PACKETS - 1) {
      link->overflow_count++;
      continue;
    }
    link->busy_until_seconds = fmax(now, link->busy_until_seconds);
    if (link->settings.bytes_per_second > 0)
      link->busy_until_seconds += packet->length / link->settings.bytes_per_second;
    packet->due_seconds = link->busy_until_seconds + link->settings.delay_seconds;
    if (!sample_loss(link, now)) link->tail++;
  }
}

static void *write_packets(void *argument) {
  struct direction *link = argument;
  for (;;) {
    if (link->head == link->tail) {
      sleep_until(get_seconds() + link->settings.delay_seconds / 2);
      continue;
    }
    struct packet *packet = &link->ring[link->head % RING_PACKETS];
    if (packet->due_seconds > get_seconds()) sleep_until(packet->due_seconds);
    if (write(link->output, packet->bytes, packet->length) < 0) warn("write");
    link->head++;
  }
  return NULL;
}

static int open_device(const char *namespace_name) {
  char path[256];
  snprintf(path, sizeof path, "/run/netns/%s", namespace_name);
  if (setns(open(path, O_RDONLY), CLONE_NEWNET) < 0) err(1, "setns %s", path);
  struct ifreq request = {.ifr_name = "tun0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int device = open("/dev/net/tun", O_RDWR);
  if (ioctl(device, TUNSETIFF, &request) < 0) err(1, "TUNSETIFF in %s", path);
  return device;
}

int main(int argc, char **argv) {
  if (argc != 9)
    errx(2, "usage: NAMESPACE NAMESPACE RTT_MS LOSS_PERCENT BURST_PACKETS BURST_MS MBIT SEED");
  struct settings settings = {atof(argv[3]) / 2e3, atof(argv[4]) / 100, atof(argv[5]),
                              atof(argv[6]) / 1e3, atof(argv[7]) * 1e6 / 8};
  int devices[] = {open_device(argv[1]), open_device(argv[2])};
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  prctl(PR_SET_TIMERSLACK, 1);
  struct direction links[2];
  for (int index = 0; index < 2; index++) {
    links[index] = (struct direction){
        .settings = settings, .input = devices[index], .output = devices[1 - index],
        .ring = calloc(RING_PACKETS, sizeof(struct packet)),
        .random_state = {0x330e, index, atoi(argv[8])},
        .losing = settings.burst_seconds > 0, .state_end_seconds = get_seconds()};
    pthread_t thread;
    pthread_create(&thread, NULL, read_packets, &links[index]);
    pthread_create(&thread, NULL, write_packets, &links[index]);
  }
  int signal_number;
  sigwait(&signals, &signal_number);
  printf("link_mb=%.1f link_packets=%ld overflows=%ld\n", links[0].offered_bytes / 1e6,
         links[0].offered_count, links[0].overflow_count);
  exit(0);
}
