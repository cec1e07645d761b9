// Sends GET and SET in open loop, one command per packet, to the nodes of a local cluster, and
// prints the read latency of each interval. It is in C so that it has no warm-up of its own.
//
// Usage: unbatched-load INTERVAL_S INTERVAL_COUNT READS_PER_S WRITES_PER_S SHARD:PORT...
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum {
  KEYS_PER_SHARD = 20000,
  VALUE_BYTES = 200,
  READER_COUNT = 8,
  NODES_PER_THREAD = 3,
  MAX_PENDING_COUNT = 16384,
  MAX_INTERVAL_COUNT = 120,
  BUCKET_NANOS = 50000,
  BUCKET_COUNT = 20000
};

typedef struct {
  int descriptor, input_bytes;
  unsigned sent_count, received_count;
  struct { int64_t due_nanos; int key; } pending[MAX_PENDING_COUNT];
  char input[16384];
} Connection;

// The last connection writes, so that no read waits behind a write.
typedef struct {
  int keys[KEYS_PER_SHARD];
  Connection connections[READER_COUNT + 1];
} Node;

static Node *nodes;
static int node_count, interval_count;
static double reads_per_s, writes_per_s;
static int64_t start_nanos, interval_nanos;
static _Atomic int histograms[MAX_INTERVAL_COUNT][BUCKET_COUNT], error_counts[MAX_INTERVAL_COUNT];

static int64_t get_elapsed_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec - start_nanos;
}

static int compute_slot(int key) {
  char text[32];
  uint16_t crc = 0;
  sprintf(text, "item:%011d", key);
  for (char *next = text; *next; next++) {
    crc ^= *next << 8;
    for (int bit = 0; bit < 8; bit++) crc = crc << 1 ^ (crc & 0x8000 ? 0x1021 : 0);
  }
  return crc % 16384;
}

static void connect_node(Node *node, int shard, int shard_count, int port) {
  for (int key = 0, count = 0; count < KEYS_PER_SHARD; key++) {
    if (compute_slot(key) * shard_count / 16384 == shard) node->keys[count++] = key;
  }
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  for (int index = 0; index <= READER_COUNT; index++) {
    int descriptor = node->connections[index].descriptor = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (connect(descriptor, &address, sizeof address)) err(1, "cannot connect to port %d", port);
  }
}

// Reads follow Zipf's law, and writes are uniform. A value is its key's number.
static void send_command(Node *node, int64_t due_nanos, unsigned short *random) {
  int is_write = erand48(random) * (reads_per_s + writes_per_s) < writes_per_s;
  double draw = erand48(random);
  int key = node->keys[(int)(is_write ? draw * KEYS_PER_SHARD : pow(KEYS_PER_SHARD, draw) - 1)];
  Connection *connection = &node->connections[is_write ? READER_COUNT : nrand48(random) % READER_COUNT];
  if (connection->sent_count - connection->received_count == MAX_PENDING_COUNT) {
    errx(1, "%d commands of one connection have no reply", MAX_PENDING_COUNT);
  }
  unsigned index = connection->sent_count++ % MAX_PENDING_COUNT;
  connection->pending[index].due_nanos = due_nanos;
  connection->pending[index].key = key;
  char text[VALUE_BYTES + 64];
  int length = is_write ? sprintf(text, "*3\r\n$3\r\nSET\r\n$16\r\nitem:%011d\r\n$%d\r\n%-*d\r\n", key,
                                  VALUE_BYTES, VALUE_BYTES, key)
                        : sprintf(text, "*2\r\n$3\r\nGET\r\n$16\r\nitem:%011d\r\n", key);
  if (write(connection->descriptor, text, length) != length) err(1, "cannot send a command");
}

// Returns the number of replies.
static int receive_replies(Connection *connection) {
  char *next = connection->input, *end = next + connection->input_bytes, *line_end;
  int length = read(connection->descriptor, end, sizeof connection->input - connection->input_bytes);
  if (length <= 0) errx(1, "a node closed a connection");
  int reply_count = 0;
  for (end += length; (line_end = memchr(next, '\n', end - next)); reply_count++) {
    int body_bytes = next[0] == '$' && next[1] != '-' ? atoi(next + 1) + 2 : 0;
    if (line_end + body_bytes >= end) break;
    unsigned index = connection->received_count++ % MAX_PENDING_COUNT;
    int64_t due_nanos = connection->pending[index].due_nanos;
    int key = connection->pending[index].key;
    if (body_bytes && atoi(line_end + 1) != key) errx(1, "key %d has a wrong value", key);
    if (*next == '-') error_counts[due_nanos / interval_nanos]++;
    if (*next == '$') {
      int bucket = fmin((get_elapsed_nanos() - due_nanos) / BUCKET_NANOS, BUCKET_COUNT - 1);
      histograms[due_nanos / interval_nanos][bucket]++;
    }
    next = line_end + 1 + body_bytes;
  }
  memmove(connection->input, next, connection->input_bytes = end - next);
  return reply_count;
}

static void *run_thread(void *argument) {
  Node *first_node = argument;
  int own_count = fmin(NODES_PER_THREAD, nodes + node_count - first_node), poller = epoll_create1(0);
  for (int index = 0; index < own_count * (READER_COUNT + 1); index++) {
    Connection *connection = &first_node[index % own_count].connections[index / own_count];
    epoll_ctl(poller, EPOLL_CTL_ADD, connection->descriptor, &(struct epoll_event){EPOLLIN, {connection}});
  }
  unsigned short random[3] = {getpid(), first_node - nodes, start_nanos};
  double mean_gap_nanos = 1e9 * node_count / own_count / (reads_per_s + writes_per_s);
  int64_t due_nanos = 0, end_nanos = interval_count * interval_nanos;
  for (int pending_count = 0; due_nanos < end_nanos || pending_count > 0;) {
    int64_t wait_nanos = due_nanos < end_nanos ? fmax(0, due_nanos - get_elapsed_nanos()) : 1e8;
    struct epoll_event events[64];
    int event_count = epoll_pwait2(poller, events, 64, &(struct timespec){0, fmin(wait_nanos, 1e8)}, NULL);
    for (int index = 0; index < event_count; index++) pending_count -= receive_replies(events[index].data.ptr);
    for (int64_t limit_nanos = fmin(get_elapsed_nanos(), end_nanos); due_nanos < limit_nanos; pending_count++) {
      send_command(&first_node[nrand48(random) % own_count], due_nanos, random);
      due_nanos -= mean_gap_nanos * log(1 - erand48(random));
    }
    if (get_elapsed_nanos() > end_nanos + 10e9) errx(1, "%d commands have no reply after 10 s", pending_count);
  }
  return NULL;
}

static void print_percentile(double percent) {
  printf("read p%g, ms:", percent);
  for (int interval = 0; interval < interval_count; interval++) {
    double remaining_count = 0;
    int bucket = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) remaining_count += histograms[interval][index];
    for (remaining_count *= percent / 100; remaining_count > 0;) remaining_count -= histograms[interval][bucket++];
    printf(" %.2f", bucket * (BUCKET_NANOS / 1e6));
  }
  puts("");
}

int main(int argument_count, char **arguments) {
  node_count = argument_count - 5;
  if (node_count < 1 || (interval_nanos = atof(arguments[1]) * 1e9) <= 0 ||
      (interval_count = atoi(arguments[2])) > MAX_INTERVAL_COUNT || (reads_per_s = atof(arguments[3])) <= 0) {
    errx(2, "arguments: INTERVAL_S INTERVAL_COUNT (at most %d) READS_PER_S WRITES_PER_S SHARD:PORT...",
         MAX_INTERVAL_COUNT);
  }
  writes_per_s = atof(arguments[4]);
  int shard_count = 0, shard, port;
  for (int index = 0; index < node_count; index++) shard_count = fmax(shard_count, atoi(arguments[5 + index]) + 1);
  nodes = calloc(node_count, sizeof(Node));
  for (int index = 0; index < node_count; index++) {
    if (sscanf(arguments[5 + index], "%d:%d", &shard, &port) != 2 || shard < 0) {
      errx(2, "'%s' is not SHARD:PORT", arguments[5 + index]);
    }
    connect_node(&nodes[index], shard, shard_count, port);
  }
  start_nanos = get_elapsed_nanos();
  pthread_t threads[node_count];
  for (int index = 0; index < node_count; index += NODES_PER_THREAD) pthread_create(&threads[index], NULL, run_thread, &nodes[index]);
  for (int index = 0; index < node_count; index += NODES_PER_THREAD) pthread_join(threads[index], NULL);
  print_percentile(50);
  print_percentile(99);
  printf("errors:");
  for (int interval = 0; interval < interval_count; interval++) printf(" %d", error_counts[interval]);
  puts("");
}
