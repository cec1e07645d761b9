/**
 * The implementation of the client. This package and those below it are not public API, and change
 * without notice.
 */
package dev.currant.client.internal;
