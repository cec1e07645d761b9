/** The currency estimator. docs/estimator.md gives its formulas. */
package dev.currant.core.estimator;
