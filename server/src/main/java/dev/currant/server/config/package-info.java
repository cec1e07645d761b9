/** The two files that configure a node: its settings and the cluster's topology. */
package dev.currant.server.config;
