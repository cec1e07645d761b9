// A RESP load driver for a server on loopback, cheap enough to saturate it with TLS.
// It checks every byte of every value, and prints one JSON object. Build it with
//   cc -O2 driver.c -o driver -lssl -lcrypto -lm -pthread
// Options are name=value:
//   port, pid      the server, and the process whose CPU time is reported
//   values         a file of lines; key i has line (i modulo the line count) as its value
//   keys           the number of keys
//   mode           load: stores every key; read: see below; connect: each connection reads one key
//   page, depth    keys per read (1 is GET, more is MGET), and commands per batch
//   rate           items/s in open loop, with Poisson arrivals; 0 is closed loop
//   writes         SETs per second beside the reads, on one more connection
//   connections, threads, seconds, warm_up, zipf, tls, groups, password
// The server's certificate is not verified.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { MAX_LINE_COUNT = 1 << 20, MAX_EVENT_COUNT = 64, BUCKET_COUNT = 100000, BUCKETS_PER_SECOND = 100000 };
enum { OUTPUT_BYTES = 1 << 20, LOAD_DEPTH = 100, STATUS_REPLY = -1 };

typedef struct { int key_index; double send_seconds; } Expectation;

typedef struct {
  int descriptor;
  SSL *tls;
  bool is_ready, is_writer;
  char *input;
  int input_length;
  Expectation *expectations;
  unsigned head, tail;
} Connection;

typedef struct {
  pthread_t thread;
  int index, epoll, ready_count;
  uint64_t random_state;
  long outstanding_count;
  atomic_long item_count;
  long error_count;
  unsigned histogram[BUCKET_COUNT];
  char output[OUTPUT_BYTES];
} Worker;

static char **arguments;
static const char *password;
static bool is_load, is_connect, is_zipf;
static int port, key_count, page_size, depth, thread_count, connection_count, input_bytes, ring_size;
static double item_rate, write_rate, duration_seconds, warm_up_seconds, start_seconds, zeta, eta;
static char *lines[MAX_LINE_COUNT];
static int line_lengths[MAX_LINE_COUNT], line_count;
static atomic_int next_load_index;
static SSL_CTX *tls_context;
static pthread_barrier_t start_barrier;

static void exit_with_error(const char *message) {
  fprintf(stderr, "driver: %s\n", message);
  exit(1);
}

static const char *get_option(const char *name, const char *default_value) {
  size_t length = strlen(name);
  for (char **argument = arguments; *argument; argument++)
    if (!strncmp(*argument, name, length) && (*argument)[length] == '=') default_value = *argument + length + 1;
  return default_value;
}

static double get_number(const char *name, const char *default_value) { return atof(get_option(name, default_value)); }

static double read_clock(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

// Returns a number from 0 to below 1, by xorshift64*.
static double draw_fraction(Worker *worker) {
  uint64_t state = worker->random_state;
  state ^= state >> 12, state ^= state << 25, state ^= state >> 27;
  worker->random_state = state;
  return (state * 0x2545f4914f6cdd1d >> 11) * 0x1p-53;
}

// Zipf has the exponent 0.99, by the approximation of Gray et al.
static int draw_key_index(Worker *worker) {
  double fraction = draw_fraction(worker);
  if (!is_zipf) return fraction * key_count;
  uint64_t rank = fraction * zeta < 1 ? 0 : fraction * zeta < 1.5035 ? 1 : key_count * pow(eta * fraction - eta + 1, 100);
  return rank * 2654435761u % key_count;
}

static void expect_reply(Worker *worker, Connection *connection, int key_index, double send_seconds) {
  if (connection->tail - connection->head == (unsigned)ring_size) exit_with_error("too many outstanding replies");
  connection->expectations[connection->tail++ % ring_size] = (Expectation){key_index, send_seconds};
  worker->outstanding_count++;
}

static char *encode_key(char *output, int key_index) {
  output = stpcpy(output, "$16\r\nkey:");
  for (int position = 11; position >= 0; position--, key_index /= 10) output[position] = '0' + key_index % 10;
  return stpcpy(output + 12, "\r\n");
}

static char *encode_read(Worker *worker, Connection *connection, char *output, double send_seconds) {
  output = page_size == 1 ? stpcpy(output, "*2\r\n$3\r\nGET\r\n") : output + sprintf(output, "*%d\r\n$4\r\nMGET\r\n", page_size + 1);
  for (int count = 0; count < page_size; count++) {
    int key_index = draw_key_index(worker);
    expect_reply(worker, connection, key_index, send_seconds);
    output = encode_key(output, key_index);
  }
  return output;
}

static char *encode_write(Worker *worker, Connection *connection, char *output, int key_index) {
  int line = key_index % line_count;
  expect_reply(worker, connection, STATUS_REPLY, 0);
  output = encode_key(stpcpy(output, "*3\r\n$3\r\nSET\r\n"), key_index);
  return output + sprintf(output, "$%d\r\n%s\r\n", line_lengths[line], lines[line]);
}

static bool is_blocked(Connection *connection, int result) {
  if (!connection->tls) return result < 0 && errno == EAGAIN;
  int error = SSL_get_error(connection->tls, result);
  return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
}

static void send_output(Worker *worker, Connection *connection, char *end) {
  for (char *start = worker->output; start < end;) {
    int count = connection->tls ? SSL_write(connection->tls, start, end - start) : write(connection->descriptor, start, end - start);
    if (count > 0) start += count;
    else if (!is_blocked(connection, count)) return;  // The next receive reports the failure.
  }
}

static void send_batch(Worker *worker, Connection *connection, double send_seconds) {
  char *output = worker->output;
  if (is_load) {
    for (int key_index; connection->tail - connection->head < LOAD_DEPTH && (key_index = next_load_index++) < key_count;)
      output = encode_write(worker, connection, output, key_index);
  } else {
    for (int count = 0; count < depth; count++) output = encode_read(worker, connection, output, send_seconds);
  }
  send_output(worker, connection, output);
}

static void check_replies(Worker *worker, Connection *connection, double now_seconds) {
  char *start = connection->input, *end = start + connection->input_length, *next;
  long item_count = 0;
  for (; (next = memchr(start, '\n', end - start)); start = next) {
    next++;
    if (*start == '*') continue;
    if (connection->head == connection->tail) exit_with_error("a reply has no request");
    Expectation *expected = &connection->expectations[connection->head % ring_size];
    int reply_count = 1;
    if (*start == '-') {
      if (!worker->error_count++) fprintf(stderr, "driver: first error reply: %.*s", (int)(next - start), start);
      reply_count = expected->key_index == STATUS_REPLY ? 1 : page_size;
    } else if (expected->key_index == STATUS_REPLY) {
      if (*start != '+') exit_with_error("the reply to SET or AUTH is no status");
      item_count += is_load;
    } else {
      int line = expected->key_index % line_count, length = line_lengths[line];
      if (*start != '$' || atoi(start + 1) != length) exit_with_error("a value has the wrong length");
      if (end - next < length + 2) break;
      if (memcmp(next, lines[line], length)) exit_with_error("a value has wrong bytes");
      next += length + 2;
      item_count++;
      if (expected->send_seconds >= start_seconds + warm_up_seconds)
        worker->histogram[(int)fmin(BUCKET_COUNT - 1, fmax(0, now_seconds - expected->send_seconds) * BUCKETS_PER_SECOND)]++;
    }
    connection->head += reply_count;
    worker->outstanding_count -= reply_count;
  }
  worker->item_count += item_count;
  memmove(connection->input, start, connection->input_length = end - start);
}

// Only in connect mode is a lost connection a result, and not an error.
static void abandon_connection(Worker *worker, Connection *connection) {
  if (!is_connect) exit_with_error("the server closed a connection");
  worker->error_count++;
  worker->ready_count += !connection->is_ready;
  worker->outstanding_count -= connection->tail - connection->head;
  close(connection->descriptor);
}

static void continue_handshake(Worker *worker, Connection *connection) {
  epoll_ctl(worker->epoll, EPOLL_CTL_MOD, connection->descriptor, &(struct epoll_event){EPOLLIN, {.ptr = connection}});
  int result = connection->tls ? SSL_connect(connection->tls) : 1;
  if (result <= 0) {
    if (!is_blocked(connection, result)) abandon_connection(worker, connection);
    return;
  }
  connection->is_ready = true;
  worker->ready_count++;
  char *output = worker->output;
  if (password) {
    expect_reply(worker, connection, STATUS_REPLY, 0);
    output += sprintf(output, "*2\r\n$4\r\nAUTH\r\n$%zu\r\n%s\r\n", strlen(password), password);
  }
  send_output(worker, connection, is_connect ? encode_read(worker, connection, output, start_seconds) : output);
}

static void receive_replies(Worker *worker, Connection *connection) {
  do {
    char *target = connection->input + connection->input_length;
    int capacity = input_bytes - connection->input_length;
    int count = connection->tls ? SSL_read(connection->tls, target, capacity) : read(connection->descriptor, target, capacity);
    if (count <= 0) {
      if (!is_blocked(connection, count)) abandon_connection(worker, connection);
      return;
    }
    connection->input_length += count;
    check_replies(worker, connection, read_clock(CLOCK_MONOTONIC));
  } while (connection->tls && SSL_has_pending(connection->tls));
}

static void poll_connections(Worker *worker, double timeout_seconds, bool sends_next_batch) {
  struct epoll_event events[MAX_EVENT_COUNT];
  int count = epoll_pwait2(worker->epoll, events, MAX_EVENT_COUNT, &(struct timespec){0, fmax(0, timeout_seconds) * 1e9}, NULL);
  for (int index = 0; index < count; index++) {
    Connection *connection = events[index].data.ptr;
    if (!connection->is_ready) {
      continue_handshake(worker, connection);
      continue;
    }
    receive_replies(worker, connection);
    if (sends_next_batch && !connection->is_writer && (is_load || connection->head == connection->tail))
      send_batch(worker, connection, read_clock(CLOCK_MONOTONIC));
  }
}

static void open_connection(Worker *worker, Connection *connection) {
  connection->input = malloc(input_bytes);
  connection->expectations = malloc(ring_size * sizeof(Expectation));
  connection->descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  setsockopt(connection->descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
  if (connect(connection->descriptor, (struct sockaddr *)&address, sizeof address) && errno != EINPROGRESS)
    exit_with_error(strerror(errno));
  if (tls_context) SSL_set_fd(connection->tls = SSL_new(tls_context), connection->descriptor);
  epoll_ctl(worker->epoll, EPOLL_CTL_ADD, connection->descriptor, &(struct epoll_event){EPOLLOUT, {.ptr = connection}});
}

static void send_traffic(Worker *worker, Connection *readers, int reader_count, Connection *writer) {
  double now_seconds = read_clock(CLOCK_MONOTONIC);
  double next_read_seconds = item_rate ? now_seconds : INFINITY, next_write_seconds = writer ? now_seconds : INFINITY;
  for (int index = 0; index < reader_count && !item_rate; index++) send_batch(worker, readers + index, now_seconds);
  while (is_load ? worker->outstanding_count > 0 : now_seconds < start_seconds + warm_up_seconds + duration_seconds) {
    for (; next_read_seconds <= now_seconds; next_read_seconds -= log(1 - draw_fraction(worker)) * page_size * depth * thread_count / item_rate)
      send_batch(worker, readers + (int)(draw_fraction(worker) * reader_count), next_read_seconds);
    for (; next_write_seconds <= now_seconds; next_write_seconds += 1 / write_rate)
      send_output(worker, writer, encode_write(worker, writer, worker->output, draw_fraction(worker) * key_count));
    poll_connections(worker, fmin(0.01, fmin(next_read_seconds, next_write_seconds) - now_seconds), !item_rate);
    now_seconds = read_clock(CLOCK_MONOTONIC);
  }
}

static void *run_worker(void *argument) {
  Worker *worker = argument;
  int reader_count = (connection_count + worker->index) / thread_count;
  int total_count = reader_count + (write_rate && worker->index == 0);
  Connection *connections = calloc(total_count, sizeof *connections);
  Connection *writer = total_count > reader_count ? connections + reader_count : NULL;
  if (writer) writer->is_writer = true;
  worker->epoll = epoll_create1(0);
  for (int index = 0; index < total_count; index++) open_connection(worker, connections + index);
  while (worker->ready_count < total_count || worker->outstanding_count > 0) poll_connections(worker, 0.01, false);
  pthread_barrier_wait(&start_barrier);
  pthread_barrier_wait(&start_barrier);
  if (!is_connect) send_traffic(worker, connections, reader_count, writer);
  while (worker->outstanding_count > 0) poll_connections(worker, 0.01, false);
  return NULL;
}

static void read_values(const char *path) {
  FILE *file = fopen(path, "r");
  if (!file) exit_with_error("the option values must name a readable file");
  size_t capacity = 0;
  for (int length; line_count < MAX_LINE_COUNT && (length = getline(&lines[line_count], &capacity, file)) > 0; capacity = 0) {
    lines[line_count][length - 1] = 0;
    line_lengths[line_count++] = length - 1;
  }
  if (!line_count) exit_with_error("the file of values is empty");
}

static void read_options(void) {
  is_load = !strcmp(get_option("mode", "read"), "load");
  is_connect = !strcmp(get_option("mode", "read"), "connect");
  is_zipf = get_number("zipf", "0");
  password = get_option("password", NULL);
  port = get_number("port", "7400");
  key_count = get_number("keys", "2000000");
  page_size = get_number("page", "1");
  depth = get_number("depth", "1");
  thread_count = get_number("threads", "3");
  connection_count = get_number("connections", "50");
  item_rate = get_number("rate", "0");
  write_rate = get_number("writes", "0");
  duration_seconds = get_number("seconds", "1");
  warm_up_seconds = is_load || is_connect ? 0 : get_number("warm_up", "0.2");
  input_bytes = is_connect ? 4096 : 1 << 18;
  ring_size = is_connect ? 64 : 1 << 16;
  read_values(get_option("values", ""));
  if (get_number("tls", "0")) {
    tls_context = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set_read_ahead(tls_context, 1);
    SSL_CTX_set_ciphersuites(tls_context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(tls_context, get_option("groups", "X25519"));
  }
  for (int rank = 1; rank <= 1000; rank++) zeta += pow(rank, -0.99);
  zeta += (pow(key_count + 0.5, 0.01) - pow(1000.5, 0.01)) / 0.01;
  eta = (1 - pow(2.0 / key_count, 0.01)) / (1 - 1.5035 / zeta);
}

static long count_items(Worker *workers) {
  long item_count = 0;
  for (int index = 0; index < thread_count; index++) item_count += workers[index].item_count;
  return item_count;
}

static double compute_quantile_millis(const unsigned *histogram, double fraction) {
  double total_count = 0, lower_count = 0;
  for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) total_count += histogram[bucket];
  int bucket = 0;
  while ((lower_count += histogram[bucket]) < fraction * total_count) bucket++;
  return 1e3 * bucket / BUCKETS_PER_SECOND;
}

int main(int argument_count, char **argument_values) {
  (void)argument_count;
  arguments = argument_values;
  read_options();
  signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 1000);
  clockid_t cpu_clock;
  if (clock_getcpuclockid(get_number("pid", "0"), &cpu_clock)) exit_with_error("the option pid names no process");
  double cpu_seconds = -read_clock(cpu_clock);
  start_seconds = read_clock(CLOCK_MONOTONIC);
  pthread_barrier_init(&start_barrier, NULL, thread_count + 1);
  Worker *workers = calloc(thread_count, sizeof *workers);
  for (int index = 0; index < thread_count; index++) {
    workers[index].index = index;
    workers[index].random_state = (uint64_t)(start_seconds * 1e9 + index) * 0x9e3779b97f4a7c15 | 1;
    pthread_create(&workers[index].thread, NULL, run_worker, workers + index);
  }
  pthread_barrier_wait(&start_barrier);
  if (!is_connect) start_seconds = read_clock(CLOCK_MONOTONIC);
  pthread_barrier_wait(&start_barrier);
  long item_count = 0, error_count = 0;
  double elapsed_seconds = -start_seconds;
  if (!is_load && !is_connect) {
    usleep(warm_up_seconds * 1e6);
    item_count = -count_items(workers), cpu_seconds = -read_clock(cpu_clock), elapsed_seconds = -read_clock(CLOCK_MONOTONIC);
    usleep(duration_seconds * 1e6);
  }
  for (int index = 0; index < thread_count && (is_load || is_connect); index++) pthread_join(workers[index].thread, NULL);
  item_count += count_items(workers), cpu_seconds += read_clock(cpu_clock), elapsed_seconds += read_clock(CLOCK_MONOTONIC);
  for (int index = 0; index < thread_count; index++) {
    if (!is_load && !is_connect) pthread_join(workers[index].thread, NULL);
    error_count += workers[index].error_count;
    for (int bucket = 0; bucket < BUCKET_COUNT && index > 0; bucket++) workers[0].histogram[bucket] += workers[index].histogram[bucket];
  }
  printf("{\"items\":%ld,\"errors\":%ld,\"seconds\":%.3f,\"cpu_seconds\":%.4f,\"p50_ms\":%.2f,\"p99_ms\":%.2f,\"max_ms\":%.2f}\n",
         item_count, error_count, elapsed_seconds, cpu_seconds, compute_quantile_millis(workers[0].histogram, 0.5),
         compute_quantile_millis(workers[0].histogram, 0.99), compute_quantile_millis(workers[0].histogram, 1));
}
