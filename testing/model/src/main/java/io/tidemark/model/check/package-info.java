/** A named model check, and the properties that it can find violated. */
package io.tidemark.model.check;
