/** Reads the private fields of frozen classes. */
package io.tidemark.upgrade.reflect;
