/** The commands of the order trail. */
package io.tidemark.cli.trail;
