/** The settings that an operator changes at run time. */
package io.tidemark.reference.settings;
