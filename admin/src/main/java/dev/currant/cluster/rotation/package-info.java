/** Replaces the secrets of a running cluster. See docs/rotation.md. */
package dev.currant.cluster.rotation;
