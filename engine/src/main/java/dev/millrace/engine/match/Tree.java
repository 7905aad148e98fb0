package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of an index, all in one array. A node is a {@linkplain Leaves leaf}, a {@link Grid} with a child for each stretch, or a
 * <em>lookup</em> with a child for each of some keys or parts. The last two may also have a <em>rest</em>: a child that every row
 * visits, with the terms that their dimension says nothing about. A row finds each term in one leaf at most.
 *
 * <p>A node is known by its <em>link</em>, which says where it is and whether it is a leaf. A leaf moves as it grows, but its
 * <em>place</em> stays: an owner and a label. The owner is its parent, the {@link #restOf} that, or {@link #ROOTS}. The label is a
 * stretch, a key, a part or a root's number.
 *
 * <p>While a leaf has a {@linkplain Booklets booklet}, its place holds a link to that, which is where rows are sent.
 */
final class Tree {
    static final int NO_NODE = LongTable.ABSENT;
    static final int ROOTS = 0;

    /** The roots. Only {@linkplain Hulls wild} rows visit the second, which has the terms for them. */
    static final int USUAL = 0;

    static final int WILD = 1;

    static final int GRID = 0;
    static final int KEYS = 1;
    static final int PARTS = 2;

    /** Every node begins with its owner (high half) and its length, and then its label. */
    private static final int OWNER = 0;

    private static final int LABEL = 1;
    static final int PLACE_WORDS = 2;

    /** How many more terms a grid takes before it is made afresh. */
    private static final int PATIENCE = PLACE_WORDS;

    /** The kind, the dimension and the rest. */
    private static final int HEAD = PATIENCE + 1;

    private static final int TABLE = HEAD + 1;
    private static final int FIRST = HEAD + 1;
    private static final int LAST = FIRST + 1;
    private static final int SHIFT = LAST + 1;

    /** Two to a word. */
    private static final int CHILDREN = SHIFT + 1;

    private static final int KIND_SHIFT = 60;
    private static final int DIMENSION_MASK = (1 << (KIND_SHIFT - Integer.SIZE)) - 1;
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    /** The low bits of a link. Each lacks one of those that {@link #NO_NODE} has. */
    private static final int LEAF_TAG = 2;

    private static final int INNER_TAG = 1;

    /** Set beside a leaf's tag in the link to a booklet. */
    private static final int BOOKLET_BIT = 2;

    private static final int TAG_BITS = 3;

    /** The tree's size in words with its booklets, for each word of its terms and besides, past which only the worst leaves are split. */
    private static final int WORDS_EACH = 4;

    private static final int FREE_WORDS = 1 << 17;

    private final Terms terms;
    private final Dimensions dimensions;
    private final Cell cell;

    private final int[] roots = {NO_NODE, NO_NODE};
    private final Int2ObjectOpenHashMap<Guard> guards = new Int2ObjectOpenHashMap<>(0);
    private WordPool pool = new WordPool();
    private Slots<LongTable> tables = new Slots<>();
    private Booklets booklets;
    private long usedWords;

    Tree(Terms terms, Dimensions dimensions, Cell cell) {
        this.terms = terms;
        this.dimensions = dimensions;
        this.cell = cell;
        booklets = new Booklets(terms);
    }

    static int oneIfLeaf(int link) {
        return ~link & 1;
    }

    static int oneIfInner(int link) {
        return ~link >> 1 & 1;
    }

    /** Of a link that leads to a leaf or its booklet. */
    static int oneIfBooklet(int link) {
        return link >> BOOKLET_BIT & 1;
    }

    static boolean isInner(int link) {
        return oneIfInner(link) != 0;
    }

    static int addressOf(int link) {
        return link >>> TAG_BITS;
    }

    /** The owner of a node's rest, whose label is 0. */
    static int restOf(int node) {
        return -node;
    }

    /** Valid until the tree next changes. */
    long[] words() {
        return pool.words;
    }

    Booklets booklets() {
        return booklets;
    }

    /** The link itself, unless it leads to a booklet. */
    int nodeOf(int link) {
        return (oneIfLeaf(link) & oneIfBooklet(link)) == 0 ? link : booklets.leafOf(addressOf(link));
    }

    /** The link to a leaf's booklet, which is made if need be. */
    int bookletOf(int leaf, BlockCodes block) {
        if (Leaves.booklet(words(), addressOf(leaf)) == 0) {
            enterCell(leaf);
            booklets.make(leaf, words(), cell, block);
            relink(leaf);
        }
        return linkForRows(leaf);
    }

    /** Only between blocks. */
    void tidyBooklets() {
        if (booklets.giveUpIfCoarse(this::unlinkBooklet)) {
            dimensions.forgetPivots();
        }
        booklets.compactIfSparse(words(), this::relink);
    }

    int kind(int node) {
        return (int) (word(node, HEAD) >>> KIND_SHIFT);
    }

    int dimension(int node) {
        return (int) (word(node, HEAD) >>> Integer.SIZE) & DIMENSION_MASK;
    }

    int rest(int node) {
        return (int) word(node, HEAD);
    }

    Grid grid(int node) {
        return new Grid(word(node, FIRST), word(node, LAST), (int) word(node, SHIFT));
    }

    int child(int grid, int stretch) {
        return (int) (word(grid, CHILDREN + (stretch >> 1)) >> (stretch * Integer.SIZE));
    }

    int childOf(int grid, long key) {
        return child(grid, Grid.stretchOf(key, word(grid, FIRST), word(grid, LAST), (int) word(grid, SHIFT)));
    }

    LongTable table(int node) {
        return tables.get((int) word(node, TABLE));
    }

    /** Null unless every row of a root visits the node. */
    @Nullable
    Guard guard(int node) {
        return guards.get(node);
    }

    /** Whether every row of a root visits the node that has this owner. */
    boolean isOnTop(int owner) {
        return owner == ROOTS || (owner < ROOTS && guards.containsKey(-owner));
    }

    int owner(int node) {
        return (int) (word(node, OWNER) >> Integer.SIZE);
    }

    long label(int node) {
        return word(node, LABEL);
    }

    int linkAt(int owner, long label) {
        if (owner <= ROOTS) {
            return nodeOf(owner == ROOTS ? roots[(int) label] : rest(-owner));
        }
        return nodeOf(
                kind(owner) == GRID ? child(owner, (int) label) : table(owner).get(label));
    }

    /** Its size as a share of its allowance. */
    double fullness() {
        return (double) (usedWords + booklets.words()) / (WORDS_EACH * terms.words() + FREE_WORDS);
    }

    /** Adds to the leaf at a place, which is made if need be, and returns its link. */
    int add(int owner, long label, long entry) {
        int leaf = linkAt(owner, label);
        if (entry == Entries.NONE) {
            return leaf;
        }
        if (leaf == NO_NODE) {
            leaf = newNode(owner, label, Leaves.HEADER + 1, LEAF_TAG);
            Leaves.clear(words(), addressOf(leaf));
        }
        unlinkBooklet(leaf);
        if (Leaves.HEADER + size(leaf) == lengthOf(leaf)) {
            int full = leaf;
            leaf = newNode(owner, label, lengthOf(full) + 1, LEAF_TAG);
            int copied = lengthOf(full) - PLACE_WORDS;
            System.arraycopy(words(), addressOf(full) + PLACE_WORDS, words(), addressOf(leaf) + PLACE_WORDS, copied);
            free(full);
        }
        Leaves.add(words(), addressOf(leaf), entry);
        return leaf;
    }

    /** Comes before a term is put under a node, other than in its rest. */
    void admit(int node, int term) {
        Guard guard = guard(node);
        if (guard != null) {
            guard.admit(terms.boxes[term], dimension(node), dimensions);
        }
    }

    int size(int leaf) {
        return Leaves.size(words(), addressOf(leaf));
    }

    /** Those of live terms. */
    LongArrayList entries(int leaf) {
        LongArrayList entries = new LongArrayList(size(leaf));
        Leaves.forEachEntry(words(), addressOf(leaf), entry -> {
            if (!terms.isDead(Entries.term(entry))) {
                entries.add(entry);
            }
        });
        return entries;
    }

    /** Gives a leaf other entries, and returns its link. */
    int refill(int leaf, LongArrayList entries) {
        unlinkBooklet(leaf);
        Leaves.clear(words(), addressOf(leaf));
        int link = leaf;
        for (int i = 0; i < entries.size(); i++) {
            link = add(owner(link), label(link), entries.getLong(i));
        }
        return link;
    }

    /** Puts a grid with no children in the place of a leaf, and returns it. */
    int makeGrid(int leaf, int dimension, Grid grid, long patience) {
        int node = replace(leaf, GRID, dimension, CHILDREN + 1 + grid.cutCount() / 2);
        int at = addressOf(node);
        words()[at + PATIENCE] = patience;
        words()[at + FIRST] = grid.first();
        words()[at + LAST] = grid.last();
        words()[at + SHIFT] = grid.shift();
        Arrays.fill(words(), at + CHILDREN, at + lengthOf(node), NO_NODE);
        return node;
    }

    /** The same for a lookup. */
    int makeLookup(int leaf, Dimension dimension) {
        int node = replace(leaf, dimension.hasParts ? PARTS : KEYS, dimension.id, TABLE + 1);
        words()[addressOf(node) + TABLE] = tables.add(new LongTable());
        return node;
    }

    /** Counts a new term, and returns whether the grid was made for far fewer. */
    boolean outgrows(int grid) {
        return --words()[addressOf(grid) + PATIENCE] < 0;
    }

    /** Takes away a node and all that is under it, and returns the live terms that were there. */
    IntSet remove(int top) {
        IntSet members = new IntLinkedOpenHashSet();
        setLink(owner(top), label(top), NO_NODE);
        nodesFrom(top).forEach((int node) -> {
            if (!isInner(node)) {
                entries(node).forEach((long entry) -> members.add(Entries.term(entry)));
            } else if (kind(node) != GRID) {
                tables.remove((int) word(node, TABLE));
            }
            guards.remove(node);
            free(node);
        });
        return members;
    }

    /** Takes the dead terms out of every leaf. */
    void sweep() {
        nodesFrom(roots).forEach((int node) -> {
            if (!isInner(node)) {
                LongArrayList live = entries(node);
                if (live.size() < size(node)) {
                    refill(node, live);
                }
            }
        });
        terms.freeDead();
    }

    void clear() {
        Arrays.fill(roots, NO_NODE);
        guards.clear();
        pool = new WordPool();
        tables = new Slots<>();
        booklets = new Booklets(terms);
        usedWords = 0;
        terms.freeDead();
    }

    /** Of its deepest leaf. */
    int depth() {
        return nodesFrom(roots).intStream().map(this::enterCell).max().orElse(0);
    }

    /** Makes the judge's cell that of a node, and returns the node's depth. */
    int enterCell(int node) {
        cell.reset(dimensions.limit());
        int depth = 0;
        for (int child = node; owner(child) != ROOTS; child = Math.abs(owner(child))) {
            if (owner(child) > ROOTS) {
                narrowTo(owner(child), label(child));
            }
            depth++;
        }
        return depth;
    }

    /** Narrows the judge's cell to a child of a node. */
    void narrowTo(int node, long label) {
        if (kind(node) == GRID) {
            grid(node).narrow(cell, dimension(node), (int) label);
        } else {
            cell.narrowTo(dimensions.get(dimension(node)), label);
        }
    }

    /** These nodes, and all that are under them. */
    IntArrayList nodesFrom(int... tops) {
        IntArrayList nodes = new IntArrayList();
        IntConsumer addAny = link -> {
            if (link != NO_NODE) {
                nodes.add(nodeOf(link));
            }
        };
        Arrays.stream(tops).forEach(addAny);
        for (int i = 0; i < nodes.size(); i++) {
            int node = nodes.getInt(i);
            if (isInner(node)) {
                IntStream children = kind(node) == GRID
                        ? IntStream.rangeClosed(0, grid(node).cutCount()).map(stretch -> child(node, stretch))
                        : Arrays.stream(table(node).values());
                children.forEach(addAny);
                addAny.accept(rest(node));
            }
        }
        return nodes;
    }

    private int replace(int leaf, int kind, int dimension, int leastLength) {
        int owner = owner(leaf);
        int node = newNode(owner, label(leaf), leastLength, INNER_TAG);
        free(leaf);
        words()[addressOf(node) + HEAD] =
                (long) kind << KIND_SHIFT | (long) dimension << Integer.SIZE | Integer.toUnsignedLong(NO_NODE);
        if (isOnTop(owner)) {
            guards.put(node, new Guard());
        }
        return node;
    }

    private int newNode(int owner, long label, int leastLength, int tag) {
        // Two lengths for each power of two, so that the room of one node serves another.
        int step = Integer.highestOneBit(leastLength) / 2;
        int length = (leastLength + step - 1) / step * step;
        int at = pool.take(length);
        int link = linkTo(at, tag);
        usedWords += length;
        words()[at + OWNER] = (long) owner << Integer.SIZE | length;
        words()[at + LABEL] = label;
        setLink(owner, label, link);
        return link;
    }

    private static int linkTo(int at, int tag) {
        return Math.multiplyExact(at, 1 << TAG_BITS) + tag;
    }

    private int linkForRows(int leaf) {
        int booklet = Leaves.booklet(words(), addressOf(leaf));
        return booklet == 0 ? leaf : linkTo(booklet, LEAF_TAG | 1 << BOOKLET_BIT);
    }

    private void relink(int leaf) {
        setLink(owner(leaf), label(leaf), linkForRows(leaf));
    }

    private void unlinkBooklet(int leaf) {
        if (dropBooklet(leaf)) {
            relink(leaf);
        }
    }

    /** Returns whether it had one. */
    private boolean dropBooklet(int leaf) {
        int booklet = Leaves.booklet(words(), addressOf(leaf));
        if (booklet != 0) {
            booklets.drop(booklet);
            Leaves.setBooklet(words(), addressOf(leaf), 0);
        }
        return booklet != 0;
    }

    private void free(int node) {
        if (!isInner(node)) {
            dropBooklet(node);
        }
        usedWords -= lengthOf(node);
        pool.giveBack(addressOf(node), lengthOf(node));
    }

    private void setLink(int owner, long label, int link) {
        if (owner == ROOTS) {
            roots[(int) label] = link;
        } else if (owner < ROOTS) {
            setHalf(addressOf(-owner) + HEAD, 0, link);
        } else if (kind(owner) == GRID) {
            setHalf(addressOf(owner) + CHILDREN + (int) (label / 2), (int) (label % 2) * Integer.SIZE, link);
        } else {
            table(owner).put(label, link);
        }
    }

    private void setHalf(int at, int shift, int link) {
        words()[at] = (words()[at] & ~(LOW_HALF << shift)) | Integer.toUnsignedLong(link) << shift;
    }

    private int lengthOf(int node) {
        return (int) word(node, OWNER);
    }

    private long word(int node, int field) {
        return pool.words[addressOf(node) + field];
    }
}
