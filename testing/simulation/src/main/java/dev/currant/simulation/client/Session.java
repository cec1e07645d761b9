package dev.currant.simulation.client;

import dev.currant.protocol.SessionToken;

/** A user whose token travels in a cookie, and so reaches any region's client without delay. */
record Session(int id, SessionToken token) {}
