/**
 * The compact column encoding of rows. The same bytes serve for requests, disk, copies and hops, so rows are checked
 * once, as they enter, and never encoded again.
 *
 * <pre>
 * rows       = chunk*
 * chunk      = version:u8  columnCount:varint  rowCount:varint  column*
 * column     = tag:u8  [nullMask]  [dictionary]  packed
 * tag        = bits 0-2 the type, bit 3 set if a null mask follows, bits 4-7 a DOUBLE's scale
 * nullMask   = a bit for each row, lowest first, set for NULL
 * dictionary = entryCount:varint  byteCount:varint  (length:varint  utf8)*        only for VARCHAR
 * packed     = base:zigzag  width:u8  (value - base, in width bits)*              one for each row that is not NULL
 * </pre>
 *
 * <p>Every type is reduced to packed integers: text to dictionary codes, and a double to its decimal digits or, failing
 * that, its raw bits. A column of only NULLs has the base 0, or 0x1EF7 if its writer left it out, as a CSV header may. A table keeps the
 * values of a column that is left out, or that comes after a chunk's last.
 */
package dev.millrace.records.encoding;
