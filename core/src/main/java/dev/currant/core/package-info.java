/** The deterministic replica: replication, the read gate and the estimator. */
package dev.currant.core;
